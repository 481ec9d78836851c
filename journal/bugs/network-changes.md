# Faults of addresses, names and tokens

Models found each with a story. [Dialling](../dialling.md) has the design behind the first three.

| How it showed | Cause | Fix and test |
|---|---|---|
| A node's new address was stored and shown, but never dialled. | Nothing replaced an address that a node had from its settings. | An address that its node has left gives way: `a_new_address_replaces_the_one_in_other_nodes_settings`. |
| With a slow name server, a restarted node never linked. | The lookup lay inside the dial's 3 s, and its answer was thrown away. | It is kept: `a_late_answer_serves_later_dials_until_there_is_another`. |
| A machine without IPv6 refused a push service that had both families. | An address with no route counted as private. | It is left out, and never dialled. A private one still condemns the name: `an_address_with_no_route_is_left_out_and_a_private_one_condemns_its_name`. |
| A wrong clock ended a phone's notifications. | 401 and 403 speak of our token, and were taken for the subscription's end. | They are tried again, at most once a minute in the end: the test in `push/retry.rs`. |
| A greeting vouched for a session of TLS 1.2 without the extended master secret. | `require_ems` was off. | Servers and clients require it: `tls_without_the_extended_master_secret_is_refused`. |
| A node ignored its unit's `MemoryMax=`. | It read only the root cgroup. | It takes the least limit from its own upwards: `the_least_limit_from_the_own_cgroup_upwards_counts`. |
