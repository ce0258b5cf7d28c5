# Some of dispatch's tests assumed that no process stands still

Status: fixed

**Found by** models that repeated the step `dispatch` while they paused its processes, and that read its tests. The product did not change.

| Test | The race | The fix |
|---|---|---|
| `an_update_by_way_of_any_backend_…` | A backend that has stood still for 450 ms rightly refuses an update with no sequence. Under pauses of up to 1 s it failed 20 runs of 30. | The request is repeated only after an `unknown` with no `sequence`, which means that nothing was sent. |
| `a_request_that_went_to_a_silent_phone_…` | A sleep of 500 ms had to end within 1.5 s. Under pauses of up to 2 s it failed 9 runs of 30. | The living phone reads the higher sequence before the silent one arrives. The test now demands `unknown`, and `superseded` on the retry. |
| Three tests of a driver with two phones | They slept for 1 or 2 s, for the keeper to hear of both. | They wait until presence names the new phone's backend. |
| `a_lift_with_a_lower_sequence_…` | It asked once, though any request may be `unknown`. | It asks until the answer is known. |
| `…_without_nats_send_their_phones_to_…` | They asked once whether the other backends were ready. | They wait for that, and count the backends that have ever stood aside. |
| Two tests of streams | A stream has no leader during an election. | They wait for one. |
| `a_backend_that_cannot_wait_for_nats_…` | The backend could exit between the test's look and its signal. | The signal is the look. |

Only the first two were seen to fail.

**What failed.** The first cure of the first test gave its update a sequence. An independent reading found that no test would then send one without by way of a backend.
