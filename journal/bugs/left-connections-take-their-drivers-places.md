# Left connections take their driver's places

**Found by** the independent test of [the reuse of ports](left-connection-cuts-an-upload-at-a-proxy.md), which brought it.

**How it showed.** A backend could open 1,024 files, and its service worked on for 4 s after each answer. A driver posted 200 times on one stream, and her second stream was refused. Neither a895c637 nor c9478e82 refused it.

**Cause.** Each left connection held one of her places until the service closed it, and they could take them all.

**Fix.** One is kept only while its client has under half of its share. Otherwise it is closed in good order at once.

**Cost.** The port of such a connection is not reused within its minute.

**Test.** The case of this name.

**An independent reading.** The case fails without the fix. But a share shrinks as others take descriptors, and can then be less than what its client's left connections hold.
A driver who had posted 100 times was refused a second stream once others had opened about 370. Left connections now count apart from streams, so they cost their client no more than they cost anyone.
`left-connections-outgrow-their-drivers-share` failed before that change.
A second reading, of the code alone, found nothing wrong with that. One client may now hold half as much again, at most 24,576 sockets, which is still fewer than a service's 28,232 ports.
