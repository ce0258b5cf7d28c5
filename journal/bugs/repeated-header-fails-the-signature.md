# A repeated header fails the signature at a WSGI service

**Found by** the independent test of the signature over a whole head, which brought it.

**How it showed.** An honest request with two `Accept` lines failed the manual's check behind gunicorn, and passed it behind Node.

**Cause.** The signature joined values with a comma and a space. gunicorn joins them with a bare comma, before the service sees them.

**Fix.** The signature and the check both leave out a space after a comma.

**Left.** A request also fails if its server drops a header, as gunicorn does one with `_` in its name, or if it has two `Cookie` lines in HTTP/1, which RFC 6265 forbids.

**Test.** The case of this name.
