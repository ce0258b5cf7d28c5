# With clocks 20 ms apart, the newest update was dropped as `superseded`

Status: fixed

The independent test of dispatch shifted one backend's clock, and 60% of updates without a sequence were refused. Each backend
numbered by its own wall clock. The phone's backend numbers them by the fleet's clock: see [the design](../updates-without-a-sequence.md).
`every_answer_is_true_and_each_phone_shows_its_updates_once_and_in_order` shifts clocks by up to 300 ms.
