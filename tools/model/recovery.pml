/* When an operator's call may end the wait for a relay. README.md has the bounds and the results.
 *
 * Invariant: once a change is acknowledged, no process that lacks it carries the room.
 *
 * The operator tells the truth at the moment of speaking. The call may arrive at any later time, and any number of times.
 * No node ever hears a relay, so every check for signs of life passes. */

/* ---- Each of these takes one safeguard out, and must break the invariant. ----
 * NAME_ALONE       A forget that names no process ends a wait.
 * ANY_PROCESS      A forget is not compared with the registry, as when the command looks the process up.
 * CHECKS_ONCE      The registry is not read again after the rooms.
 * BLIND_WRITE      A room that has changed since it was read is written all the same.
 * ONE_REVISION     A forget compares each room with the latest of all that it read, which a succession need not raise a room above.
 * ROOMS_FIRST      A restore may store its rooms before it begins its wait.
 * BACK_BY_NAME     A restore's wait ends when a process of the backup's name joins.
 * ONE_WAIT         The call that ends one restore's wait ends every other's.
 * OWN_BY_IDENTITY  A store that was made from a snapshot takes a later backup for its own.
 *
 * These two drop an assumption of the promise, and must break it too.
 * FALSE_WORD       The operator says that a process has ended while it runs.
 * SILENT_COPY      The store is a copy of one whose relays run, and no restore shows that. */

#define PROCESSES 3 /* of one relay's name, one after another */
#define WRITES 4    /* to the room */
/* The two waits share no state, so RESTORES searches one, and its absence the other. */
#ifdef RESTORES
#define CALLS 0
#else
#define CALLS 3     /* forgets that are carried out, two at a time */
#endif
#define BIT(i) (1 << (i))

/* The relay's latest process. */
byte process;
bit runs, carries, applied;

/* The store. */
byte entry;         /* the registered process, or zero */
bit listed;         /* the room names the relay as one that may carry it */
byte revision;      /* of the room */
byte waits, begun;  /* by earlier store: its wait is open, or has ever been */
byte restored;      /* its rooms are stored */

/* Two earlier stores, whose relays may carry any room. Store 0 has this one's identity. */
byte earlierRuns = 3;

byte saidEnded, saidStopped, calls; /* by process, and by earlier store */
bit changed, acked;
byte owed;          /* the earlier stores that had been restored when the change was made */

#ifdef FALSE_WORD
#define TRUE(fact) 1
#else
#define TRUE(fact) (fact)
#endif

inline judge() {
  acked = acked || changed && !waits && (!listed || applied);
  assert(!(acked && (carries && !applied || (earlierRuns & owed))))
}

active proctype relay() {
end:
  do :: d_step { !runs && process < PROCESSES ->
          process++; printf("process %d starts\n", process); runs = 1; entry = process; applied = changed;
#ifdef BACK_BY_NAME
          waits = 0;
#endif
          judge() }
     :: d_step { runs && !entry -> printf("it registers again\n"); entry = process }
     :: d_step { runs && !carries && revision < WRITES -> printf("it takes the lesson\n"); carries = 1; listed = 1; applied = changed; revision++; judge() }
#ifdef ONE_REVISION
     :: d_step { runs && !carries -> printf("it gets the lesson by a succession\n"); carries = 1; listed = 1; applied = changed; judge() }
#endif
     :: d_step { runs && listed && revision < WRITES -> printf("it gives the room up\n"); carries = 0; listed = 0; revision++; judge() }
     :: d_step { runs && changed -> printf("it applies the change\n"); applied = 1; judge() }
     :: d_step { runs -> printf("it ends\n"); runs = 0; carries = 0 }
  od
}

active proctype application() {
  d_step {
    printf("the room is changed\n"); changed = 1; revision++; owed = restored;
#ifdef SILENT_COPY
    owed = owed | BIT(0);
#endif
    judge()
  }
}

#ifdef ROOMS_FIRST
#define MAY_STORE(s) 1
#else
#define MAY_STORE(s) (begun & BIT(s))
#endif
#ifdef OWN_BY_IDENTITY
#define FOREIGN(s) (s)
#else
#define FOREIGN(s) 1
#endif
#ifdef ONE_WAIT
#define ENDS(s) 3
#else
#define ENDS(s) BIT(s)
#endif

#define EARLIER(s) \
  :: d_step { !(begun & BIT(s)) -> printf("a restore of store %d begins\n", s); begun = begun | BIT(s); waits = waits | (FOREIGN(s) << s) } \
  :: d_step { MAY_STORE(s) -> printf("the rooms of store %d are stored\n", s); restored = restored | BIT(s) } \
  :: d_step { printf("the relays of store %d stop\n", s); earlierRuns = earlierRuns & ~BIT(s) } \
  :: d_step { TRUE(!(earlierRuns & BIT(s))) -> printf("the operator says so of store %d\n", s); saidStopped = saidStopped | BIT(s) } \
  :: d_step { saidStopped & BIT(s) -> printf("a call ends the wait for store %d\n", s); waits = waits & ~ENDS(s); judge() }

active proctype operator() {
end:
  do
#ifdef RESTORES
     EARLIER(0) EARLIER(1)
#else
     :: d_step { process && TRUE(!runs) -> printf("the operator says that process %d has ended\n", process); saidEnded = saidEnded | BIT(process) }
#endif
  od
}

#define NAMES(p) :: d_step { calls < CALLS && entry && (saidEnded & BIT(p)) && MATCHES(p) -> printf("a forget of process %d arrives\n", p); calls++; meant = entry; mayEnd = 1 }
#ifdef ANY_PROCESS
#define MATCHES(p) 1
#else
#define MATCHES(p) (entry == p)
#endif

/* Cluster.Forget. A refusal ends the call. */
active [2] proctype forget() {
  byte meant, readAt; bit mayEnd, wasListed;
end:
  do :: if NAMES(1) NAMES(2) NAMES(3)
        :: d_step { calls < CALLS && entry && saidEnded -> printf("a forget that names no process arrives\n"); calls++; meant = entry;
#ifdef NAME_ALONE
             mayEnd = 1
#endif
           }
        fi;
        d_step { printf("it reads the room\n"); readAt = revision; wasListed = listed }
        d_step {
#ifndef CHECKS_ONCE
          printf("it reads the registry\n");
          if :: entry && entry != meant -> meant = 0 :: !entry -> mayEnd = 0 :: else fi;
#endif
          if :: wasListed && !mayEnd -> meant = 0 :: else fi
        }
        d_step {
#ifdef BLIND_WRITE
          readAt = revision;
#endif
          if
          :: meant && wasListed && readAt == revision -> printf("it takes the relay out of the room\n"); listed = 0; revision++; judge()
          :: meant && !wasListed
          :: else -> meant = 0
          fi
        }
        d_step {
          if :: meant && entry == meant -> printf("it deletes the entry\n"); entry = 0 :: else fi;
          meant = 0; readAt = 0; mayEnd = 0; wasListed = 0
        }
  od
}
