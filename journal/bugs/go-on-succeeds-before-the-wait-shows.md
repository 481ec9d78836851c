# `go-on` reported success just after a reboot, and writes stayed stopped

- **Found by** a model testing the operator's tools. 0.3.0 has it.
- **How it showed.** A start-up script ran `go-on --accept-loss` as soon as the node answered. It said that nothing waited, and exited with 0.
- **Cause.** A node names what it waits for only some seconds after its start, and the command took one look.
- **Fix.** No wait is taken as an answer only once every node in reach is ready. Until then the node looks again, and after 20 s the command fails.
- **A first fix fell short.** Its test failed once in CI, with success told and no write saved. By reading, the command still ended once the waits that had shown were over, though others had yet to show, and it did not need its own node's answer. It now goes on until the nodes are ready, or for 20 s.
- **Test.** `reboots::an_operator_who_asks_just_after_a_reboot_is_not_told_that_nothing_waits`.
- **Cost.** On a host that is unready for another reason, the command takes 20 s, and fails if nothing waited.
