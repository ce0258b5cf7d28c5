# A hung HTTP/2 connection to the login service kept a withdrawn JWT key valid

Status: fixed

**Found by** a model's test of the connectors, on cf46680e.

One of the service's machines hung, and its name was turned to another. The service then replaced its key. The old key's token got receipts for 368 s, and the other machine saw no fetch.

**Cause.** A fetch that timed out reset only its stream. The connection stayed in the pool, and the retries kept it from idling out.

**Fix.** No connection is kept between fetches, so each also looks the name up anew. Allowing only HTTP/1.1 would still have spent one fetch on the dead connection.

**Cost.** Each fetch makes a handshake, and fetches are at least 5 s apart.

**Test.** The case of this name.
