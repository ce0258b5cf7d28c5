# A driver who was moving could be called `offline`

Status: fixed

The independent test of dispatch suspected it from the code. The new backend answers a roll call before the driver comes, and the old one after the driver has gone.

`offline` takes two roll calls in a row. The second begins after that move, so it finds the driver. A driver would have to move during each of them, with
NATS holding back the news of the first move. `a_driver_who_moves_during_a_roll_call_is_not_called_offline` shows it. It doubles the roll calls for absent drivers.
