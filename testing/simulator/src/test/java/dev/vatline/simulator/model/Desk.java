package dev.vatline.simulator.model;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** One method for each part of the programming model. */
interface Desk extends Remote {
    /** A value that can be nested to any depth. */
    record Nest(List<Nest> inside) {}

    /** What has been noted, oldest first. */
    Promise<List<String>> notes();

    Promise<Void> note(String text);

    Promise<Void> noteThenThrow(String text, Desk witness);

    /** An answer that {@link #decide} gives later. */
    Promise<String> question(String topic);

    void decide(String topic, String answer);

    void delegate(String topic, Desk deputy);

    void takeOver(String topic, Resolver<String> resolver);

    Promise<List<String>> all(List<Promise<String>> answers);

    Promise<String> first(Promise<String> one, Promise<String> another);

    /** Gives "timed out" if it must, and notes an answer that comes late. */
    Promise<String> waitFor(Promise<String> answer, Duration timeout);

    void remind(String topic, Duration delay);

    void cancel(String topic);

    Promise<Instant> time();

    Promise<Long> id();

    Desk newDesk();

    /** How often this very reference has been shown. */
    Promise<Integer> count(Desk visitor);

    /** Makes a vat beside this one, and has it note something before it exists. */
    Desk hire(String name);

    Promise<Void> noteAt(String vat, String text);

    void fill(int from, int to);

    /** Adds up the rows, ten a turn. */
    Promise<Long> sum();

    Promise<Integer> measure(byte[] bytes, Nest nest);

    Promise<byte[]> produce(int bytes);
}
