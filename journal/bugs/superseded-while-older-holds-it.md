# An update is `superseded`, and a driver's older phone then shows it

Status: open

The independent test of dispatch's second fixes found it. Two phones of one driver, on two backends, lose coverage. Update 3 passes over the newer and
is sent to the older. The newer returns and reads 4, so a retry of 3 is `superseded`. The older returns and shows 3. In random runs with two phones,
24 of 39 such answers were false, and 69 of 93 on 0.2.0.

`passes_over_a_copy` sees only the backends that this try visits, and the retry ends at the newest session. The fix that is left to try is to ask the
driver's other backends whether they hold the update, before answering.

No case shows it yet.
