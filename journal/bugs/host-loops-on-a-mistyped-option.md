# A mistyped option after `--` made `hearth host` loop for ever

- **Found by** a model testing the operator's tools.
- **Cause.** At any start but the first, a child that ends is started again.
- **Fix.** The host parses the personal server's whole command line before it starts anything.
- **Test.** `hosting::supervising::a_mistyped_option_of_the_personal_server_is_refused_at_any_start`.
- **Left.** An option that parses and then fails, such as a port that is taken, is still tried again, since that may pass and the node is of use meanwhile.
