# Tests took a pause for something that had happened

Status: fixed

Repeating the Rust tests under `rig/shake` found these. The tests were wrong, and the product did not change. No assertion changed.

| Tests | Cause | Fix | Failures before, and after |
|---|---|---|---|
| `an_old_refusal_is_no_answer_to_a_new_call`, and one more of the phones' API | They cancelled a call after 200 ms, and assumed that it had begun to dial. If it had not, they hung for ever. | They wait for a later call to end, since one thread begins calls in order. | 2 of 20, and 0 of 20 |
| The gateway's tests of a full worker | They took a pause for a full socket, though the gateway's thread was only waiting. | They let that thread run first. | 3 of 5, and 0 of 20 |
| `a_stock_clients_upload_gives_way_after_three_minutes_if_it_holds_up_another` | A quinn client that waited for the others to fill their sockets reached its own idle timeout of 30 s. | It has none. | 2 of 20, and 0 of 20 |
