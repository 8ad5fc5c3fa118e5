# A voter whose state machine failed kept running

`panic_of_the_state_machine_stops_the_node` timed out once at 578133bc, and in 6 of 3,635 runs by itself.

When the state machine's task ended, the node sent openraft's core an empty request, to get the cause from its error. The core stops at the same moment, and
that request sometimes got no answer. By reading, it enters the channel after the receiver has drained it. The node then neither applied entries nor exited.

The node now reads the cause from openraft's metrics, with a deadline. The unchanged test passed 9,082 of 9,082 runs.
