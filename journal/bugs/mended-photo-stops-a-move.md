# A mended photo stopped a folder's move

**Found by** the independent test of the fixes to moves and restores, which brought it.

**How it showed.** A repeat mended a photo that could not be read. `verify` then passed, but `import --final` of that folder failed at a file in `v1/conflicts/`.

**Cause.** The photo was [written again under its key](passing-read-error-deletes-an-announced-key.md). Its plain name still led to the unreadable file, which was set aside as if it were another photo.

**Fix.** The plain name is removed first, if it is the same file.

**Test.** The case of this name.
