# Cluster version 7

**The problem.** Work that followed 0.6.0 had changed version 6 itself, since it was written before 0.6.0 was released. A node of 0.6.0
could not have served beside it, or opened its folders after a way back. Comparing the marks of the two builds' forms gave this list:

| Form | What 0.6.0 would have done | Now |
|---|---|---|
| Three more spaces in a kernel's header | Refused the kernel | They are counted from version 7, or once one has a row. |
| The sweep of old lane references, with its calls and acts | Failed the calls, so that the raise never ended | It is the last step of the raise to 7. |
| A third component in a lane's `Birth` | Read a record that it did not know | It is gone. An old lane has the number -1, from version 7. |
| A keeper's opening, in its answer to the map's leader | Refused the packet | It is sent from version 7. |
| The map's challenge, in `Counted` | Skipped it, as an `Optional` at the end | Unchanged |
| A kernel's lag and a node's spare loops, in `LoadReport` | The same | They are sent at every version. |
| The keepers' row of the balancer's rests | Left it unread, and stale | It is written from version 7. |

**Options.** Dropping that work would have brought back two wrong answers that it ends. Running the sweep at version 6 once all nodes are
new would have needed a second kind of raise. With version 7, a cluster that 0.6.0 has already raised from 5 gets the sweep too.

**Cost.** A cluster that never had version 5 is swept for nothing, and its raise waits while a service is paused. Version 5 stays, so this
release has three versions, and a cluster can go from 5 to 7 in one raise.

`status` still names only the clients of 0.5.0, since those can lose a call.
