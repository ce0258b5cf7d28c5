# Behind a front with a wrong clock, one refused request stopped a backend's receipts for good

**Found by** the independent test of the fix for damage.

The manual says that recovery needs no restart. A front wrote its own `Date`, an hour ahead, and the service denied one request. No photo got a receipt after that. a895c637 does not have it.

Cause: [the fix for a wrong clock](wrong-clock-stops-a-buckets-receipts.md) believed the date of any refusal. Each later refusal had the same date, and so confirmed it.

**Fix.** A clock is adopted only once the service has accepted a request that was signed by it. If an adopted one is refused, the machine's own is tried. A refused request may thus be sent twice.

**Test.** The case of this name, against an imitation of S3.
