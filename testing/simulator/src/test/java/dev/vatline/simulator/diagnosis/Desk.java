package dev.vatline.simulator.diagnosis;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;

/** An object that can be made to wait in every way there is. */
interface Desk extends Remote {
    /** A desk whose calls wait until {@link #open}. */
    Desk dam();

    void open(Desk beyond);

    /** Waits until {@link #answer}. */
    Promise<Long> stuck();

    void answer(long value);

    Desk self();

    /** How many pings it has had, with this one. */
    Promise<Long> ping();

    void take(byte[] load);

    /** A tail call. */
    Promise<Long> poke(Desk other);

    /** Waits, with no place, for {@code other.stuck()}. */
    Promise<Long> plusOne(Desk other);

    /** Waits, with no place, for a folded chain of three calls. */
    Promise<Long> chain(Desk other);

    Promise<Long> follow(Promise<Long> other);

    /** Answers its own {@link #stuck} promise once another has settled. */
    void answerAfter(Promise<Long> other);

    /** Sends the resolver of a new promise away, inside a call. */
    Promise<Long> delegate(Desk other);

    void accept(Resolver<Long> resolver);

    /** Many tail calls between two desks, and then one to a third. */
    Promise<Long> bounce(Desk partner, int times, Desk last);

    Promise<Long> sleep();

    /** Sends this many messages of 4 KiB, and waits for room. */
    Promise<Void> flood(Desk other, int messages);

    Desk spawn();

    Desk kept();

    Promise<Long> echo(Promise<Long> other);

    /** Waits, with no place, for {@code other.echo(promise)}. */
    Promise<Long> relay(Desk other, Promise<Long> promise);

    void tell(Desk other, long value);

    void keep(Desk other);

    void file(String key, Desk other);

    /** Makes promises that stay unresolved. */
    void hoard(int promises);

    /** As {@link #hoard}, with a step that waits for each. */
    void hoardSteps(int steps);
}
