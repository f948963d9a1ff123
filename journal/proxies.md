# Proxies and load balancers

## The problem

Trials behind nginx and a `CONNECT` proxy found five faults. A `#`, `/` or `?` in a proxy's password made the node dial the user name as a host, and print the start of the password as its port.
A 429 was reported as a captive portal, and retried at once. A load balancer with an idle timeout of 30 s closed every connection of an idle tablet. A tablet with a wrong clock could not use `wss://`.
And a socket from an app's dialer sent a TCP keepalive every 15 s, since `net.FileConn` turns them on.

## Options

| Question | Rejected | Built |
|---|---|---|
| A password with reserved characters | Refuse what `url.Parse` refuses. It accepts `user:4711#secret@proxy` as the host `user`, so that is not enough. | The credentials end at the last `@`. A proxy's URL has no path, so nothing else can contain one. `httpproxy` now only applies `NO_PROXY`. |
| A proxy's response | `http.ReadResponse`. It returns an interim response as the final one, and refuses framing headers that RFC 9110 tells a tunnel's client to ignore. | A status line and a header, read until the status is final. One table of statuses serves both kinds of proxy. |
| A long `Retry-After` | Follow it without a limit. One maintenance page could cut a tablet off for a day. | At most a minute, plus a random tenth. A date counts from the response's own `Date`. |
| A wrong clock | Only name the clock in the advice. The tablet would stay offline, although the fleet's own TLS does not need the outer certificate. | Verify the chain and the name at the chain's own start time if the clock fails. A proxy's password is the one secret of the outer layer, so it still needs a current certificate. |
| An idle timeout | Halve the ping interval after any close of an idle connection. Each restart of a relay would cost its tablets an hour of extra pings. | Halve it only if the peer has closed the connection after a silence about as long as any that it has survived, or longer. |

The first version measured the silence from the last received byte. It passed its scripted test and failed behind nginx, which sends a TLS alert as it closes.

## The silent socket

The documentation gave an unauthenticated socket 10 s, and one lasted 162 s. The first idea was to close a socket that sends no byte in 10 s. But behind a `CONNECT` proxy the first byte takes a whole
round trip of the tablet's link, and links with round trips above 10 s are what the 160 s are for. The limit already falls to 10 s once half of the 1,024 slots are taken. So the documentation was corrected, and a test pins both durations.
