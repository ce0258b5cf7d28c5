/* What `offline` and `revoked` promise, for one driver and one request of each kind.
 *
 * There is no clock. Any lease may lapse at any moment, any process may wait for ever between two
 * steps, and any request or answer may be lost. That covers every cut, pause and outage. */

#ifndef BACKENDS
#define BACKENDS 2
#endif
#define ALL ((1 << BACKENDS) - 1)
#define BIT(b) (1 << (b))
#define HAS(set, b) (((set) & BIT(b)) != 0)
#define PUT(set, b) set = set | BIT(b)
#define NOTE(set, b, matters) set = set | ((matters) -> BIT(b) : 0)
#define ANNOUNCE(b) NOTE(announced, b, is_requested && !revokes)
#define DROP(set, b) set = set & ~BIT(b)

/* Whether the request is to revoke, or an update. */
bool revokes;

/* The ledger. Sets of backends are bit masks. */
byte held, lapsed, applied, noted_vacant;
bool committed, head_locked;

/* The backends: who may admit drivers, who refuses ours, and who has a session of hers. */
byte started, caught_up, refuses, serves;
/* Those that admit nobody for lack of NATS, and those of them whose renewals say so. */
byte closed, vacant;
/* To keep the search short, only the first backend does that, once, and only the update meets it. */
bool may_close;

/* The roll call that is open. */
byte called, denied;

/* What only the checks see. */
byte settled;   /* has had a renewal answered since its lease was last granted */
byte told;      /* has had one answered that the ledger took after the revocation */
byte announced; /* has published `arrived` since the update was requested */
byte named;
bool is_requested, offline, revoked;

inline enforce(b) {
    PUT(refuses, b);
#ifndef CONFIRMS_WITHOUT_CLOSING
    DROP(serves, b);
#endif
}

/* The part of a backend that renews its lease. */
proctype renewer(byte b) {
    bool read, joins, says_vacant;
    HAS(started, b);
end:
    do
    :: atomic {
        HAS(held, b) || !head_locked -> read = committed;
#ifdef REPORTS_WHAT_IT_IS_SENT
        NOTE(applied, b, committed);
#else
        NOTE(applied, b, HAS(refuses, b));
#endif
        joins = !HAS(held, b);
        says_vacant = HAS(vacant, b); DROP(noted_vacant, b); NOTE(noted_vacant, b, says_vacant);
#ifndef JOINS_WITHOUT_THE_LOCK
        head_locked = head_locked || joins
#endif
       }
       if
       :: atomic { joins -> PUT(held, b); DROP(lapsed, b); DROP(settled, b); head_locked = false }
       :: !joins
       fi;
       atomic {
        if
        :: skip /* The answer is lost. */
        :: PUT(caught_up, b);
           if :: read -> enforce(b); PUT(told, b) :: else fi;
           if
#ifdef TRUSTS_A_FLAG_IN_THE_ANSWER
           :: joins && HAS(serves, b) -> ANNOUNCE(b)
#elif defined(NEVER_ANNOUNCES_AGAIN)
           :: false
#else
           /* The answer gives the lease's number, so a new lease shows in every later answer. */
           :: !HAS(settled, b) && HAS(serves, b) -> ANNOUNCE(b)
#endif
           :: else
           fi;
           if :: !says_vacant && !HAS(vacant, b) -> DROP(closed, b) :: else fi;
           NOTE(settled, b, !revokes)
        fi;
        read = false; joins = false; says_vacant = false
       }
    od
}

/* The rest of a backend. */
proctype backend(byte b) {
    PUT(started, b);
end:
    do
    :: atomic { HAS(refuses, (b + 1) % BACKENDS) -> enforce(b) } /* It copies from another. */
#ifdef ADMITS_ON_A_COPY
    :: atomic { HAS(caught_up & ~refuses, (b + 1) % BACKENDS) -> PUT(caught_up, b) }
#endif
    :: atomic { may_close && b == 0 && HAS(caught_up & ~serves, b) -> may_close = false; PUT(closed, b); PUT(vacant, b) }
    :: atomic {
        HAS(vacant, b) -> DROP(vacant, b);
#ifdef REOPENS_BEFORE_A_RENEWAL
        DROP(closed, b)
#endif
       }
#ifdef ADMITS_BEFORE_CATCHING_UP
    :: atomic { HAS(ALL & ~refuses & ~serves, b) -> PUT(serves, b); ANNOUNCE(b) }
#else
    :: atomic { HAS(caught_up & ~closed & ~refuses & ~serves, b) -> PUT(serves, b); ANNOUNCE(b) }
#endif
    :: atomic { HAS(serves, b) -> DROP(serves, b) }
    :: atomic {
        HAS(called, b) -> DROP(called, b);
        if :: revokes -> enforce(b) :: else fi;
        if :: revokes || !HAS(serves, b) -> PUT(denied, b) :: else fi }
    :: /* The goodbye. A renewal that is still on its way may bring the lease back. */
#ifndef SAYS_GOODBYE_BEFORE_CLOSING
       DROP(serves, b);
#endif
       atomic { !head_locked -> DROP(held, b); DROP(lapsed, b) }
       break
    od
}

proctype watcher() {
    byte b;
end:
    do
    :: atomic {
        held != 0 && !head_locked -> select(b : 0 .. BACKENDS - 1);
        if :: HAS(held, b) -> DROP(held, b); PUT(lapsed, b) :: else fi;
        b = 0 }
    od
}

/* The backend that answers. It takes a roll that the ledger read after the request came. */
proctype asker() {
    byte roll, off_roll, confirmed;
#ifdef USES_AN_EARLIER_ROLL
    atomic { roll = held; off_roll = lapsed }
#endif
    atomic { !head_locked -> is_requested = true; committed = revokes; called = ALL }
#ifndef USES_AN_EARLIER_ROLL
    atomic { roll = held & ~noted_vacant; off_roll = lapsed; confirmed = applied }
#endif
#ifdef NAMES_NOBODY
    off_roll = 0;
#endif
end:
    atomic {
        if
#ifdef TAKES_ONE_DENIAL_FOR_ALL
        :: denied != 0
#endif
        :: (roll & ~denied) == 0
        :: revokes && (roll & ~confirmed) == 0
        fi;
        if :: revokes -> revoked = true; named = off_roll & ~denied :: else -> offline = true fi;
        called = 0; denied = 0; roll = 0; off_roll = 0; confirmed = 0
    }
}

proctype checks() {
end:
    if
    /* `arrived` follows `offline`, at the latest when the driver's backend holds a lease. */
    :: atomic { offline && (serves & held & settled & ~announced) != 0 -> assert(false) }
    /* After `revoked`, only a backend that is named serves her. */
    :: atomic { revoked && (serves & ~named) != 0 -> assert(false) }
    /* Even those stop once they reach the ledger. */
    :: atomic { revoked && (serves & told) != 0 -> assert(false) }
    fi
}

init {
    byte b;
    atomic {
        if :: revokes = true :: may_close = true fi;
        for (b : 0 .. BACKENDS - 1) { run backend(b); run renewer(b) }
        run watcher(); run asker(); run checks()
    }
}
