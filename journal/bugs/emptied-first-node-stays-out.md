# Node 1 never rejoined with an empty disk at a new address

- **Found by** a model testing the operator's tools. 0.3.0 has it.
- **Cause.** Only the higher number of a pair dials. It leaves an address in its settings only if the other's knock calls that a former one, and a node with an empty disk has no catalog to take that from.
- **Fix.** The hearer adds the addresses in its own catalog. One that no catalog has had, such as a tunnel's, still stands.
- **Test.** `dialling::the_first_node_is_found_at_a_new_address_though_it_has_an_empty_disk`.
