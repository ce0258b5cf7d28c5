"""A web client on TCP is served as one on HTTP/3 is, and a token names its driver on both."""
