package dev.vatline.client;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.FromClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The numbered requests that are not yet saved. Each new connection gets all of them again, in order. */
final class UnsavedRequests {
    /** A packet is closed once it has about this much, so that the kernel can start on it. */
    private static final int PACKET_BYTES = 256 << 10;

    /** What becomes of a request. */
    interface Fate {
        /** None of its acts took effect. {@link #finished} follows. */
        void refused(Outcome.Failure failure);

        /** The session ended, and it is known that this request did not run. */
        default void dropped(Outcome.Failure failure) {}

        /** It has been saved or refused. */
        default void finished() {}
    }

    private record Entry(FromClient.Request request, long takenMillis, long bytes, Fate fate) {
        FromClient.Request dated(KernelTime time) {
            for (Act act : request.acts()) {
                if (act instanceof Act.Send send && Names.isHost(send.target())) {
                    return new FromClient.Request(
                            request.sequence(), request.acts(), request.once(), request.trace(), time.at(takenMillis));
                }
            }
            return request;
        }
    }

    private record Watcher(long request, Consumer<Outcome.@Nullable Failure> then) {}

    private final ArrayDeque<Entry> sent = new ArrayDeque<>();
    private final ArrayDeque<Entry> unsent = new ArrayDeque<>();
    private final ArrayDeque<Watcher> watchers = new ArrayDeque<>();
    private long last;
    private long saved;
    private long unsavedBytes;

    /** The number that the next request will have. */
    long next() {
        return last + 1;
    }

    long savedRequest() {
        return saved;
    }

    long unsavedBytes() {
        return unsavedBytes;
    }

    boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    boolean isEmpty() {
        return saved == last;
    }

    /** @param draft null for a request of the client's own, which calls no host */
    void add(List<Act> acts, FromClient.@Nullable Once once, @Nullable Draft draft, long bytes, Fate fate) {
        unsavedBytes += bytes;
        var request = new FromClient.Request(++last, acts, once, draft == null ? null : draft.trace);
        unsent.add(new Entry(request, draft == null ? 0 : draft.takenMillis, bytes, fate));
    }

    /** Runs {@code then} with null once every request so far is saved or refused, or with why that will never be. */
    void whenSaved(Consumer<Outcome.@Nullable Failure> then) {
        if (isEmpty()) {
            then.accept(null);
        } else {
            watchers.add(new Watcher(last, then));
        }
    }

    /** The requests for the next packet. */
    List<FromClient> takePacket(KernelTime time) {
        List<FromClient> packet = new ArrayList<>();
        for (long bytes = 0; bytes < PACKET_BYTES && hasUnsent(); ) {
            Entry entry = unsent.remove();
            sent.add(entry);
            packet.add(entry.dated(time));
            bytes += entry.bytes;
        }
        return packet;
    }

    /** Starts again on a new connection, whose kernel has the requests up to {@code known}. */
    void rewind(long known) {
        while (!sent.isEmpty() && sent.getLast().request.sequence() > known) {
            unsent.addFirst(sent.removeLast());
        }
        while (!unsent.isEmpty() && unsent.element().request.sequence() <= known) {
            sent.add(unsent.remove());
        }
    }

    /** A refusal comes in order, so everything before it is saved. */
    void refused(long request, Outcome.Failure failure) {
        saved(request - 1);
        Entry entry = sent.isEmpty() ? unsent.peek() : sent.peek();
        if (entry != null && entry.request.sequence() == request) {
            entry.fate.refused(failure);
            saved(request);
        }
    }

    void saved(long request) {
        while (saved < Math.min(request, last)) {
            Entry entry = sent.isEmpty() ? unsent.remove() : sent.remove();
            saved++;
            unsavedBytes -= entry.bytes;
            entry.fate.finished();
            while (!watchers.isEmpty() && watchers.element().request <= saved) {
                watchers.remove().then.accept(null);
            }
        }
    }

    /** The kernel has said exactly which requests it saved, and will take no more. */
    void dropUnsaved(Outcome.Failure failure) {
        sent.forEach(entry -> entry.fate.dropped(failure));
        unsent.forEach(entry -> entry.fate.dropped(failure));
    }

    void end(Outcome.Failure reason) {
        sent.clear();
        unsent.clear();
        while (!watchers.isEmpty()) {
            watchers.remove().then.accept(reason);
        }
    }
}
