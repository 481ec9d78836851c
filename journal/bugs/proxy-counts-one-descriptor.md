# The HTTPS port of `hearth host` counted one descriptor for a caller, and used two

- **Found by** a model that read the code, and ran it with a limit of 1,024.
- **How it showed.** The 504th WebSocket got 502, and nothing was left for a renewal or a child.
- **Fix.** The port takes half as many callers as a node would.
- **Test.** `hosting::supervising::the_port_takes_no_more_callers_than_it_has_descriptors_to_pass_on`.
- **Cost.** With a hard limit of 1,024 it takes 256 callers. The package's unit has a million descriptors.
