/* When a lease lapses and when its term ends, on a clock that ticks once for each renewal.
 *
 * In a tick the ledger may be down, and each backend may be paused, be cut from the ledger or lose
 * its answer. A backend may also be paused between a renewal and its outcome, for any time. */

#ifndef BACKENDS
#define BACKENDS 2
#endif
#define LAPSE 3
#define OLD (LAPSE + 2)
#define AGE(it) it = (it < OLD -> it + 1 : OLD)

/* The ledger. A stamp's age stands for the stamp, since both give the same order. */
bool lapsed[BACKENDS];
byte stamp_age[BACKENDS];

/* For how long the ledger has answered each backend, and when the renewal began that its term counts from. */
byte watched[BACKENDS], term_age[BACKENDS];
/* A try whose outcome a pause holds back. */
bool is_open[BACKENDS], is_answered[BACKENDS];
byte open_age[BACKENDS];

/* What only the checks see: for how long each has missed a ledger that was up, and for how long
 * each has been in touch. */
byte missed[BACKENDS], in_touch[BACKENDS];

inline renew(b) {
    for (other : 0 .. BACKENDS - 1) {
        if
        :: other != b && watched[b] >= LAPSE && stamp_age[other] > LAPSE && !lapsed[other] ->
           /* An outage of the ledger costs no backend its lease. */
           assert(missed[other] >= LAPSE);
           lapsed[other] = true
        :: else
        fi
    }
    other = 0; stamp_age[b] = 0; lapsed[b] = false; missed[b] = 0
}

inline finish(b) {
    is_open[b] = false;
    if
#ifdef COUNTS_FROM_THE_ANSWER
    :: is_answered[b] -> term_age[b] = 0
#elif defined(SERVES_ON_A_FAILED_TRY)
    :: true -> term_age[b] = open_age[b]
#else
    :: is_answered[b] -> term_age[b] = open_age[b]
#endif
    :: else
    fi;
    if
    :: is_answered[b] && open_age[b] == 0 -> AGE(watched[b]); AGE(in_touch[b])
    :: else ->
       in_touch[b] = 0;
#ifndef WATCHES_THROUGH_AN_OUTAGE
       watched[b] = 0;
#endif
    fi;
    is_answered[b] = false; open_age[b] = 0
}

init {
    byte b, other;
    bool is_up;
    do
    :: atomic {
        if :: is_up = true :: is_up = false fi;
        for (b : 0 .. BACKENDS - 1) {
            AGE(stamp_age[b]); AGE(term_age[b]);
            if :: is_up -> AGE(missed[b]) :: else fi;
            if :: is_open[b] -> AGE(open_age[b]) :: else fi
        }
        for (b : 0 .. BACKENDS - 1) {
            if
            :: in_touch[b] = 0; /* It is paused. */
#ifndef WATCHES_THROUGH_A_PAUSE
               watched[b] = 0
#endif
            :: is_open[b] -> finish(b)
            :: !is_open[b] ->
               if
               :: is_up -> renew(b); if :: is_answered[b] = true :: skip fi
               :: skip /* It is cut off, or the ledger is down. */
               fi;
               is_open[b] = true;
               if :: finish(b) :: watched[b] = 0; in_touch[b] = 0 fi
            fi;
#ifdef WATCHES_TWICE_AS_LONG
            if :: watched[b] >= LAPSE && in_touch[b] < OLD -> watched[b] = LAPSE - 1 :: else fi
#endif
        }
        for (b : 0 .. BACKENDS - 1) {
            /* A lapsed backend's term began well before the lapse. So whatever its length, it has
             * ended within that length of any time at which another has seen the lapse. */
            assert(!lapsed[b] || term_age[b] > LAPSE);
            /* One that is in touch for that long and a tick leaves no silent backend on the roll. */
            for (other : 0 .. BACKENDS - 1) {
                assert(in_touch[b] <= LAPSE || stamp_age[other] <= LAPSE || lapsed[other])
            }
        }
        b = 0; other = 0; is_up = false
       }
    od
}
