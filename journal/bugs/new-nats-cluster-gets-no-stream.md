# A new NATS cluster got no stream

**How it showed.** `homing up` and `homing streams create` sometimes said "JetStream gives no answer" just after three NATS servers had started.

**Cause.** A cluster's election takes 4 to 9 s, and a question that comes before its end gets no answer. The command waited 5 s for each, and asked only twice in its 10 s.
Of 200 new clusters, 61 answered the first question, 104 the second and 35 the third.

**Fix.** With a cluster it goes on asking for 30 s.

**Cost.** A cluster that has too few servers is reported 20 s later.

**Test.** None forces a slow election. Every test that starts a cluster depends on it.
