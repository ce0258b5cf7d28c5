# One reader confirms another's outcome

The independent test of the clients found it. A screen peeked at the photos' outcomes, and the items' reader then confirmed, which deleted a refused photo.

**Cause.** A confirmation meant whichever outcome any call had given last.

**Fix.** `confirm_receipt` and `confirm_refusal` name their item. The bindings use them, and remember what each kind of peek gave. Rust's `confirm_outcome` takes the oldest outcome that a reader holds, and fails if that is a refusal and the client has both kinds of reader.

**Not chosen.** Failing every unnamed confirmation of such an app would stop one that only shows its photos' outcomes on a screen.

**Cost.** A Rust app with both kinds of reader must name its refusals. If it names no receipts, one reader may still confirm a receipt that the other holds.

**Test.** `faults/run one-reader-confirms-anothers-outcome`, and `two_readers_confirm_only_what_each_holds_by_name_and_no_others_refusal_without` and the bindings' `each_kind_of_peek_has_its_own_confirmation`.
