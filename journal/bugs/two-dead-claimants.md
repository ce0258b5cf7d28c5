# Two backends that died while claiming different photos blocked the delivery for good

Status: fixed

The model test of claims showed it, and the manual listed it as a limit. Either writer might have seen itself alone and be about to copy, so no later
one could choose.

Claims are made under [ballots](../ballots-for-claims.md), so any later writer can finish the choice. Two dead claims that 0.2.0 made, or one of those
and a ballot's for another photo, still need the operator, since such a writer heeds no ballot. The refusal says so.

It costs one more empty object, and so one more request, for each photo on a service without create-if-absent.

Tests: `after_any_number_of_deaths_another_photo_gets_a_final_answer`, which fails on the old claims at its fourth seed, and
`only_one_photo_is_ever_written_while_a_fleet_is_upgraded`.
`faults/run dead-claimants-block-a-delivery` shows the same on real processes, and fails on release 0.2.
