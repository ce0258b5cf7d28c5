# Loading a renewed certificate

A node kept digests of the files that it had loaded, and ran a whole reload when they changed. Four cases showed what was wrong with that.
The digests were marked as loaded before the load, so any refusal lost the renewal. The reload put other files in force, and failed on their faults.

| Option | Outcome |
|---|---|
| Keep the digests only after a load has succeeded | Not built. SIGHUP and the renewal would both have to keep them right, and the files can change between the digest and the load. |
| **Load the chain at every look, and compare it with the one in force** | Chosen. There is no record that can be wrong. It costs the parsing of one key every 5 s. |

Two looks must still agree, since an issuer may write a leaf before its intermediate. A fault is logged once, when it has lasted two looks, so that files which are replaced one at a time raise no alert.
A backend puts the chain into a copy of the TLS settings in force, and reads nothing else.
