# When only one of three backends had NATS, the other two kept their phones

Status: fixed

The author of [the rule that a minority on NATS stands aside](nats-server-cut-from-its-cluster.md) saw it in the code. The one backend with NATS was such a minority, so it
vouched for nothing, and the others had nowhere to send their phones.

A minority counts as failing only while another backend vouches for dispatch. `two_backends_without_nats_send_their_phones_to_the_third` shows it.
