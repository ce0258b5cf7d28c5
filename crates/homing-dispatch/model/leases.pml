/* When a lease lapses, on a clock that ticks once for each renewal.
 *
 * In a tick the ledger may be down, and each backend may be paused, be cut from the ledger or lose
 * its answer. A backend may also be paused between a renewal and its outcome, for any time. */

#ifndef BACKENDS
#define BACKENDS 2
#endif
#define TERM 3
#define OLD (TERM + 2)
#define AGE(it) it = (it < OLD -> it + 1 : OLD)

/* The ledger. A stamp's age stands for the stamp, since both give the same order. */
bool lapsed[BACKENDS];
byte stamp_age[BACKENDS];

/* For how long the ledger has answered each backend, and when its last finished try began. */
byte watched[BACKENDS], tried_age[BACKENDS];
/* A try whose outcome a pause holds back. */
bool is_open[BACKENDS], is_answered[BACKENDS];
byte open_age[BACKENDS];

/* What only the checks see: for how long each has missed a ledger that was up, for how long each
 * has been in touch, and when a try that failed last began. */
byte missed[BACKENDS], in_touch[BACKENDS], failed_age[BACKENDS];

inline renew(b) {
    for (other : 0 .. BACKENDS - 1) {
        if
        :: other != b && watched[b] >= TERM && stamp_age[other] > TERM && !lapsed[other] ->
           /* An outage of the ledger costs no backend its lease. */
           assert(missed[other] >= TERM);
           lapsed[other] = true
        :: else
        fi
    }
    other = 0; stamp_age[b] = 0; lapsed[b] = false; missed[b] = 0
}

inline finish(b) {
    is_open[b] = false;
#ifdef COUNTS_FROM_THE_ANSWER
    tried_age[b] = 0;
#else
    tried_age[b] = open_age[b];
#endif
    if
    :: is_answered[b] && open_age[b] == 0 -> AGE(watched[b]); AGE(in_touch[b])
    :: else ->
       in_touch[b] = 0;
#ifndef WATCHES_THROUGH_AN_OUTAGE
       watched[b] = 0;
#endif
    fi;
    if :: !is_answered[b] -> failed_age[b] = open_age[b] :: else fi;
    is_answered[b] = false; open_age[b] = 0
}

init {
    byte b, other;
    bool is_up;
    for (b : 0 .. BACKENDS - 1) { failed_age[b] = OLD }
    do
    :: atomic {
        if :: is_up = true :: is_up = false fi;
        for (b : 0 .. BACKENDS - 1) {
            AGE(stamp_age[b]); AGE(tried_age[b]); AGE(failed_age[b]);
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
#ifdef WATCHES_FOR_TWO_TERMS
            if :: watched[b] >= TERM && in_touch[b] < OLD -> watched[b] = TERM - 1 :: else fi
#endif
        }
        for (b : 0 .. BACKENDS - 1) {
            /* A backend serves for a term from the start of its last try. If its lease has lapsed
             * by then, it has tried the ledger within the term and failed. */
            assert(!lapsed[b] || tried_age[b] >= TERM || failed_age[b] < TERM);
            /* One that is in touch for a term and a tick leaves no silent backend on the roll. */
            for (other : 0 .. BACKENDS - 1) {
                assert(in_touch[b] <= TERM || stamp_age[other] <= TERM || lapsed[other])
            }
        }
        b = 0; other = 0; is_up = false
       }
    od
}
