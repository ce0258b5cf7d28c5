# Two errors of the ledger named no remedy

**Found by** the independent test of the store's procedures, which saw each once.

**How it showed.** `import` of a folder whose table of receipts was corrupt stopped with SQLite's words alone. `recover` of a part from before its split said to list every part in order, which was so already.

**Cause.** Only an unreadable head had a remedy, and the second error was written for a wrong setting.

**Fix.** Each error of a corrupt SQLite file names the remedy, and the other names the split's script.

**Tests.** The cases `import-of-a-corrupt-ledger-names-no-remedy` and `part-from-before-its-split-names-no-remedy`, which follow the remedies to their end.
