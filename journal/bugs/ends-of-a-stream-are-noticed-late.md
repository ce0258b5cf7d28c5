# One end of a stream has gone, and the other learns of it late

Status: open

Both were among the known issues with no case. This file only names their expected failures.

- `exited-app-that-owed-bytes-stays-present`: an app closes its courier with a finished upload unsent, and exits. No close is sent, so the driver stays present until the idle timeout.
- `long-wait-hides-a-dead-backend`: a backend is killed when the app has waited 8 s for a response. The phone can take 20 s to notice.
