package dev.vatline.simulator.client;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A vat for a client to try things on. */
interface Desk extends Remote {
    /** Something of the client's. */
    interface Listener extends Remote {
        Promise<Long> hear(long number);
    }

    /** Returns how many numbers it has now. */
    Promise<Integer> note(long number);

    void tell(long number);

    Promise<List<Long>> notes();

    Promise<Integer> weigh(byte[] load);

    Desk another();

    Promise<Void> setNext(Desk next);

    Desk next();

    Desk refuse();

    Promise<Long> pending();

    Promise<Void> decide(long value);

    Promise<Long> echo(Promise<Long> promise);

    Promise<List<Promise<Long>>> wrap(Promise<Long> promise);

    Promise<Void> resolve(Resolver<Long> resolver, long value);

    /** Returns whether it is the listener that this already had. */
    Promise<Boolean> listen(Listener listener);

    Promise<Void> forgetListener();

    Listener listener();

    Promise<Long> announce(long number);

    /** The desk's vat. */
    final class Saved extends Durable<Void> implements Desk {
        private final Table<Integer, Long> notes = table();
        private int count;
        private @Nullable Desk next;
        private @Nullable Resolver<Long> resolver;
        private @Nullable Listener listener;

        @Override
        public Promise<Integer> note(long number) {
            tell(number);
            return Promise.of(count);
        }

        @Override
        public void tell(long number) {
            notes.put(count++, number);
        }

        @Override
        public Promise<List<Long>> notes() {
            return Promise.of(notes.read(notes.all(), 10_000).rows().stream()
                    .map(Table.Row::value)
                    .toList());
        }

        @Override
        public Promise<Integer> weigh(byte[] load) {
            return Promise.of(load.length);
        }

        @Override
        public Desk another() {
            return new Saved();
        }

        @Override
        public Promise<Void> setNext(Desk desk) {
            next = desk;
            return Promise.done();
        }

        @Override
        public Desk next() {
            return next;
        }

        @Override
        public Desk refuse() {
            throw new Refusal("no");
        }

        @Override
        public Promise<Long> pending() {
            Deferred<Long> deferred = newPromise();
            resolver = deferred.resolver();
            return deferred.promise();
        }

        @Override
        public Promise<Void> decide(long value) {
            resolve(resolver, value);
            resolver = null;
            return Promise.done();
        }

        @Override
        public Promise<Long> echo(Promise<Long> promise) {
            return promise;
        }

        @Override
        public Promise<List<Promise<Long>>> wrap(Promise<Long> promise) {
            return Promise.of(List.of(promise));
        }

        @Override
        public Promise<Void> resolve(Resolver<Long> given, long value) {
            given.resolve(value);
            return Promise.done();
        }

        @Override
        public Promise<Boolean> listen(Listener given) {
            boolean same = Objects.equals(listener, given);
            listener = given;
            return Promise.of(same);
        }

        @Override
        public Promise<Void> forgetListener() {
            listener = null;
            return Promise.done();
        }

        @Override
        public Listener listener() {
            return listener;
        }

        @Override
        public Promise<Long> announce(long number) {
            return listener.hear(number);
        }
    }
}
