package dev.vatline.bench.hog;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.overload.Sink;
import java.time.Duration;

/** A vat that takes as much as it is told to. */
interface Hog extends Remote {
    /** Sends its next messages, {@code each} of them in each of some turns, as fast as it is allowed. */
    Promise<Void> flood(Sink sink, int turns, int each, int sizeBytes);

    /** A promise that {@link #open} resolves. */
    Sink dam();

    Promise<Void> open(Sink sink);

    /** Takes turns that each compute for a while and save nothing. It answers with the number of turns. */
    Promise<Integer> compute(int turns, int micros);

    /** Saves more rows, {@code each} of them in each of some turns. */
    Promise<Void> store(int turns, int each, int sizeBytes);

    /** Saves more objects, each with fields of this size and a promise that it waits for. */
    Promise<Void> breed(int turns, int each, int sizeBytes);

    /** Reads all its rows and objects, and answers with how many are as they were saved. */
    Promise<Long> recount();

    /** Has another compute for 0.2 ms, {@code each} times in each of some turns. It answers when that has finished. */
    Promise<Integer> burden(Hog other, int turns, int each);

    /** Sets timers for one instant, {@code each} of them in each of some turns. It answers with how many have ever fired. */
    Promise<Long> setTimers(Duration delay, int turns, int each);

    /** Makes vats, {@code each} of them in each of some turns. It answers when the last is there. */
    Promise<Sink.Progress> found(int turns, int each);

    Promise<byte[]> echo(byte[] content);

    Promise<byte[]> make(long number, int sizeBytes);

    /** Allocates arrays of this length for ever. */
    Promise<Void> gorge(int length);
}
