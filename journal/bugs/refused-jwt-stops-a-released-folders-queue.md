# A driver's own refused JWT stops the queue

The independent test of the phone's fixes found it. A revoked driver's folder of the last release took no more photos.

**Cause.** It had learnt no claim, so [any refusal](other-drivers-jwt-passes-for-the-owners.md) was taken to mean a stranger.

**Fix.** A backend's reason for the close says when a token is another driver's, and only that counts.

**Cost.** A backend of the last release gives no such reason, so beside one, a folder that has learnt no claim believes the app.

**Test.** `faults/run refused-jwt-stops-a-released-folders-queue`.
