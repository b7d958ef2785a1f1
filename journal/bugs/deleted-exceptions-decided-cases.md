# Two deleted exceptions decided cases

The [ablation](../detector-stages.md) deleted ten exceptions that changed no verdict in the case sets. Six new cases were written for them, and two showed a change.
The runs are in virtual time, with connection state.

| scenario | exception | 0.3.0, 12 seeds | deleted, 3 seeds | restored, 12 seeds |
| --- | --- | --- | --- | --- |
| `downloads-through-proxies` | `conversation_proxies` | 1 false rule | 3 false rules | 2 false rules |
| `two-segment-floods` | `split_shared_client_port` | All dropped, median 590 ms | None dropped | All dropped, median 888 ms |

Both are restored. The second case is still slower than in 0.3.0, for a cause that is not known.
