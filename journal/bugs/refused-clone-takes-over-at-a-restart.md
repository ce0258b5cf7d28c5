# A refused clone took over at a restart

**Found by** the independent test of proof after the write.

**How it showed.** When the good backend of a folder with its own ledger restarted, a refused clone became the store, and a delivery got two receipts.

**Cause.** The devices were compared anew each second, and no refusal was remembered.

**Fix.** A backend that is refused on the store that it started with stays refused. One whose device changes while it runs keeps trying, since the others may only be slower to see a disk that was mounted anew.

**Cost.** If the clone came first, the backend on the real store needs a restart once the clone is gone.

**Test.** The case `refused-clone-takes-over-at-a-restart`.
