# Payload bytes reached readers without an operator's token

- **Found by** an independent test of the change that caused it.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A read-only token listed the first four bytes of any flow's packets with `top --by payload_prefix` | Only `dns_name` was checked | Both need an operator's token without prefixes | `payloads_and_names_need_an_operator_and_a_customer_sees_only_its_traffic` |
| A capture went on for its whole duration after its token was revoked | The token was checked only at the start | It is checked again before packets are sent, once a second | `capture_ends_when_its_token_is_revoked` |
| A capture into an existing file of mode 644 was readable by all users | The mode of `open` applies only to a new file | The mode is set when the file is truncated | `tshark_reads_a_capture_from_a_file_and_from_a_pipe` |

- **Limits.** `payload_prefix` is a header field. Any token can still match on it, and sees it in the rules and example headers of its destinations.
