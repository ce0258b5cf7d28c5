# The manual's restore accepted the copy before it imported the damaged store

Status: fixed

The independent test of the operator's tools found it. A waiting phone got a second receipt right after `create`, and the import then set the first photo aside, though it could be read.

The manual now imports before `create`. No code changed. The same test, with the steps in that order, got a conflict and kept the first photo.
