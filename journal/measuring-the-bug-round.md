# Measuring the bug round

These figures set 0a676cbc beside the release, a895c637. The two took turns, three times each, on a quiet machine of 32 cores, in release builds without LTO.
Each cell has all three runs. They show the round's fixes together, and no fix was measured alone.

## Gateways

`bench/run gateway --routes named-tcp,named-http,named-http2,http3 --sessions 16 --seconds 2` gives requests a second.

| Job | Route | a895c637 | 0a676cbc | Ratio of medians |
|---|---|---|---|---|
| Small | TCP | 17,445, 17,942, 18,777 | 17,774, 17,765, 17,623 | 0.99 |
| Small | HTTP/1 | 18,394, 17,961, 16,062 | 14,538, 16,805, 16,415 | 0.91 |
| Small | HTTP/2 | 16,179, 15,281, 14,140 | 15,532, 15,084, 15,628 | 1.02 |
| Small | HTTP/3 | 14,845, 15,118, 14,522 | 14,152, 13,602, 14,685 | 0.95 |
| Download | TCP | 353, 323, 253 | 313, 232, 317 | 0.97 |
| Download | HTTP/1 | 335, 335, 305 | 340, 321, 315 | 0.96 |
| Download | HTTP/2 | 342, 303, 281 | 327, 299, 316 | 1.04 |
| Download | HTTP/3 | 332, 340, 315 | 363, 346, 338 | 1.04 |
| Upload | TCP | 480, 506, 484 | 451, 377, 436 | 0.90 |
| Upload | HTTP/1 | 323, 321, 285 | 96, 88, 100 | **0.30** |
| Upload | HTTP/2 | 426, 415, 383 | 88, 93, 99 | **0.22** |
| Upload | HTTP/3 | 324, 291, 311 | 99, 88, 108 | **0.32** |

An upload of about 1 MB by any version of HTTP now takes 9 to 11 ms of the gateway's CPU, where it took 2.3 to 3.5.
The likely cause is the search of bodies for forged requests, since those three routes share it and TCP has none. That was not profiled.
The search now skips lines that can begin no request and no forged header. In one run each of development builds on a busy machine, 1 MB of random bytes by HTTP/1 cost the backend 1.1 ms more than by TCP,
where it had cost 8.1 ms more, and at the release no more. The table was not measured again.

## Photos

`rig/run bench/store/run.py minio folder --phones 64 --seconds 3 --repeats 1` gives one backend's figures.

| Store | Figure | a895c637 | 0a676cbc |
|---|---|---|---|
| MinIO | Photos a second | 1,197, 974, 933 | 1,071, 878, 1,042 |
| MinIO | CPU, ms a photo | 2.42, 2.47, 2.39 | 2.61, 2.87, 2.71 |
| Folder | Photos a second | 2,117, 2,006, 972 | 1,771, 2,395, 2,355 |
| Folder | CPU, ms a photo | 3.23, 2.94, 2.78 | 2.47, 2.80, 2.78 |

The rates differ by less than their spread. A photo in a bucket takes 12% more CPU. The time that one receipt takes was not measured, nor were events or updates.

## After the search of bodies was reworked

The same method gave these for 3229c4d7.

| Job | Route | a895c637 | 3229c4d7 | Ratio of medians |
|---|---|---|---|---|
| Small | TCP | 15,634, 18,702, 16,923 | 16,379, 17,744, 15,883 | 0.97 |
| Small | HTTP/1 | 13,795, 16,792, 16,556 | 13,416, 15,674, 15,153 | 0.92 |
| Small | HTTP/2 | 12,465, 14,265, 13,831 | 12,352, 13,477, 11,840 | 0.89 |
| Small | HTTP/3 | 10,824, 11,485, 12,255 | 12,210, 14,176, 13,634 | 1.19 |
| Upload | TCP | 344, 383, 351 | 378, 460, 403 | 1.15 |
| Upload | HTTP/1 | 245, 282, 272 | 232, 239, 224 | 0.85 |
| Upload | HTTP/2 | 334, 363, 386 | 202, 213, 197 | 0.56 |
| Upload | HTTP/3 | 213, 278, 299 | 183, 220, 222 | 0.79 |

A folder stored 2,100, 1,319 and 1,836 photos a second, against the release's 1,855, 1,236 and 1,877. Each took 3.47, 3.30 and 3.33 ms of CPU, against 3.31, 3.56 and 3.38.
A balancer's peak through sockets, with packets of 100 bytes, was 269, 309 and 293 thousand a second at d54fbbfe, against the release's 280, 301 and 276. That includes the cost of shedding junk first.

## At the round's end

The same method gave these for df761924. The third turn of each commit met a busy host. Later changes, among them one to the client's receive path, are not in it.

| Job | Route | a895c637 | df761924 | Ratio of medians |
|---|---|---|---|---|
| Small | TCP | 20,080, 20,940, 18,035 | 20,368, 19,094, 18,070 | 0.95 |
| Small | HTTP/1 | 18,317, 18,628, 17,316 | 16,535, 18,533, 15,789 | 0.90 |
| Small | HTTP/2 | 18,124, 18,969, 15,106 | 14,284, 18,020, 14,804 | 0.82 |
| Small | HTTP/3 | 16,022, 15,899, 14,054 | 17,238, 18,700, 12,055 | 1.08 |
| Upload | TCP | 460, 572, 434 | 433, 553, 383 | 0.94 |
| Upload | HTTP/1 | 284, 412, 268 | 264, 314, 252 | 0.93 |
| Upload | HTTP/2 | 434, 475, 375 | 278, 304, 237 | 0.64 |
| Upload | HTTP/3 | 388, 396, 295 | 235, 287, 260 | 0.67 |

A folder stored 2,473, 2,229 and 1,469 photos a second, against the release's 2,469, 2,610 and 1,648. Each took 3.01, 3.09 and 3.81 ms of CPU, against 2.71, 2.63 and 3.29, which is 14% more.

## The slice

`scenarios/pelican-slice.toml` broke no promise in three runs of either commit, in release builds with thin LTO.

| Figure | a895c637 | c9478e82 |
|---|---|---|
| Handover excess at p99, ms | 140.5, 139.5, 139.5 | 139.9, 139.6, 139.5 |
| Handover excess at p99.9, ms | 150.4, 149.4, 149.5 | 149.9, 149.5, 149.1 |
| Backends' cores | 4.29, 3.75, 3.96 | 4.28, 3.96, 3.96 |
| Balancers' cores | 2.41, 2.09, 2.17 | 2.27, 2.14, 2.07 |
| Bytes for a session | 5,171, 5,134, 5,090 | 5,206, 5,219, 5,173 |
