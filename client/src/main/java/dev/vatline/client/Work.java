package dev.vatline.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the program's threads hand to the loop. It is done in the order in which it was submitted. */
sealed interface Work
        permits Draft, Work.Release, Work.Drop, Work.Seen, Work.Barrier, Work.AfterSends, Work.AskKey, Work.FinishKey {
    /** Gives up a handle. */
    record Release(Held held) implements Work {}

    /** Gives back one copy, where a release gives back all. */
    record Drop(Held held) implements Work {}

    /** Says that the program has looked at a result's failure. */
    record Seen(Held held) implements Work {}

    /** Runs a task once no earlier request is held back, apart from repeats. An answer, which has the mentions, waits for this. */
    record AfterSends(Runnable task, List<Held> mentions) implements Work {}

    /** Asks the session about the key of a request that is held back. */
    record AskKey(Draft request) implements Work {}

    /** Gives the session the fingerprint of a request that was sent before its promises had settled, and what its open sum came to. */
    record FinishKey(Draft request, long whole) implements Work {}

    /** Completes when everything before it is saved, and fails if one of its caller's requests was refused. */
    record Barrier(Caller caller, CompletableFuture<Void> saved) implements Work {}
}
