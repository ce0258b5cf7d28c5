# On a MinIO that encrypts, a delivery whose ID ends in `__XLDIR__` gets no answer

Status: fixed

The independent test of the store found it, with `MINIO_KMS_AUTO_ENCRYPTION=on`. The phone waits and keeps its photo, and `homing photos read` exits with 2.

**Cause.** MinIO takes a name with that ending for a directory's. It takes the write, and answers each read of that key with `kms:InvalidCiphertextException`. No receipt is given for a photo that cannot be read.

**What was set aside.** Neither of these was built. Escaping the ending would give the delivery a second key, which release 0.2 does not know, so a fleet that is being upgraded could give receipts for two photos.
Letting the twin stand in for the photo would need an error to count as a photo's absence, and release 0.2 writes no twin.

**Test.** `faults/run encrypted-minio-sticks-xldir-delivery`, as an expected failure.

**Since [the ledger](../receipts-by-ledger.md).** A key now ends in a random part, so no delivery's key has that ending. The case passes.
