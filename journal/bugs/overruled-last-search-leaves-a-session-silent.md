# An overruled last search left a session silent until its idle timeout

**How it showed.** In the independent record, one phone's backend was cut off for 18 s while the phone moved three times. Its first session then had neither an answer nor a close for the remaining 76 s. On the virtual clock such a session ends after 165 s, by its idle timeout. That the real one had this cause is inferred.

**Cause.** The [last rounds](../timing-a-silence.md) before a close spend every ID on fresh ports. A plain doubt or a lost round then overrules the close, and the session has no ID for its next network. If the old network dies unreported, the session still seems to have a path, and hears no doubt there that could close it.

**Options.** Keeping an ID back only moves the hang to the second move. Closing as soon as a move waits for an ID would end sessions whose old network still works.

**Fix.** Such a session is closed as superseded after ten rounds in a row, about 9 s, in which its successor is heard and it hears nothing, not even a doubt. A last search follows only a cut that is longer than P3 covers.

**Test.** `a_session_with_no_id_is_closed_only_if_its_ports_are_dead`.
