# A store that was copied to another kind of service could never be used

Status: fixed

The independent test of the operator's tools found it. `photos create` said that it was ready, or refused a folder's label.

**Cause.** `create` kept any label that it found.

**Fix.** It tries the service again, and changes the label to claims if need be. A folder's label is replaced. `import` runs the same trial before it
writes.

**Tests.** See the tests in `races.rs`.
