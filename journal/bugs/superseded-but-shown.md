# An update was answered `superseded`, and the driver's newest phone then showed it

Status: fixed

The independent test of the reworked dispatch found it. The update was written to a phone in a gap of coverage, and then tried on an older phone, which had read a higher one.

`superseded` becomes `unknown` if the request was sent on another session first. A backend also remembers which updates a silent session still holds, so a retry that passes over that session gets `unknown` too.
That lasts until the phone answers or its session ends. `an_update_that_the_newest_phone_may_yet_show_is_never_called_superseded` shows both.
