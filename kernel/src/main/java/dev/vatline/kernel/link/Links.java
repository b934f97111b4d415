package dev.vatline.kernel.link;

import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.kernel.LostHistoryException;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This kernel's links: durable, numbered and first-in first-out. Frames to itself need no packet, but they get
 * positions and go through the gate like any other.
 */
public final class Links {
    /** How long to wait before asking again whether a link is crowded. */
    public static final int CROWDED_MILLIS = 4;

    /** The most that a link sends before it waits for an acknowledgment. */
    static final int WINDOW_BYTES = 12 << 20;

    /** Past this much unacknowledged, large senders wait. More would queue in sockets, ahead of others' frames. */
    private static final int CROWDED_BYTES = 4 << 20;

    /** Past this much, many senders must have come at once, and smaller ones wait too. */
    private static final int JAMMED_BYTES = CROWDED_BYTES + (1 << 20);

    private final int self;
    private final Store store;
    private final Settings settings;
    private final Gate gate;
    private final Flight flight;
    private final Table<Outbox.Marks> marks;
    private final Table<Bundle> bundles;
    private final Map<Integer, Link> links = new HashMap<>();
    private final List<Link> touched = new ArrayList<>();
    private final Set<Link> jammed = new HashSet<>();
    private final NavigableSet<Link> waiting = new TreeSet<>(
            Comparator.<Link>comparingLong(link -> link.scheduledMillis).thenComparingInt(link -> link.peer));
    private final Deque<Envelope> local = new ArrayDeque<>();
    private final Encoder encoder = new Encoder(1024);
    private long touchedDueMillis = Long.MAX_VALUE;
    private long nowMillis;
    private long burstBytes;
    private int burstReceiver;

    public Links(Store store, Settings settings, Gate gate) {
        this.self = store.kernel();
        this.store = store;
        this.settings = settings;
        this.gate = gate;
        flight = new Flight(settings.caps().leavingBytes());
        marks = store.table(Space.LINKS, Outbox.Marks::write, Outbox.Marks::read);
        bundles = store.table(Space.OUTBOXES, Bundle::write, Bundle::read);
    }

    /** Picks up where the last leader stopped. */
    public void resume() {
        marks.allKeys().forEach(key -> routeChanged((int) key.major()));
    }

    public void setTime(long steadyMillis) {
        nowMillis = steadyMillis;
    }

    /**
     * Takes the next position on the link to a kernel. The envelope must be filled before the current step ends.
     *
     * @param isUrgent false if nothing waits for the frame, so that it can ride on later traffic
     */
    public Envelope post(int receiver, long[] after, boolean isUrgent) {
        if (receiver == self) {
            Envelope envelope = new Envelope(self, Position.of(self, sent(self) + 1), after);
            local.add(envelope);
            return envelope;
        }
        store.noteChange();
        Link link = link(receiver);
        link.transmitBy(nowMillis, isUrgent);
        touch(link);
        return link.outbox.post(self, after);
    }

    /** Counts a call or an answer toward {@link #takeBurst}. */
    public void noteSent(int receiver, long bytes) {
        if (receiver != self) {
            burstBytes += bytes;
            burstReceiver = receiver;
        }
    }

    /** Where the last frame went, if more than {@code leastBytes} were sent since this was last asked. Otherwise -1. */
    public int takeBurst(long leastBytes) {
        int receiver = burstBytes > leastBytes ? burstReceiver : -1;
        burstBytes = 0;
        return receiver;
    }

    /** Sends the lazy frames to a kernel without delay, as something has come to wait for one. */
    public void hurry(int receiver) {
        if (receiver != self) {
            link(receiver).transmitBy(nowMillis, true);
            touch(link(receiver));
        }
    }

    /** The next frame that this kernel has sent to itself. It must go to the gate at once. */
    public @Nullable Envelope takeLocal() {
        return local.poll();
    }

    /** The last sequence number that has been given out on the link to a kernel. */
    public long sent(int receiver) {
        return receiver == self
                ? gate.received(self) + local.size()
                : link(receiver).outbox.sent();
    }

    /** This kernel's frames up to this sequence number are known to have passed the receiver's gate. */
    public long passed(int receiver) {
        return receiver == self ? gate.passed(self) : link(receiver).outbox.passed();
    }

    /** Whether a position, on any link into {@code home}, is known here to have passed. */
    public boolean isKnownPassed(int home, long position) {
        if (home == self) {
            return gate.hasPassed(position);
        }
        return Position.sender(position) == self && Position.sequence(position) <= passed(home);
    }

    /** Takes a packet, and gives {@code arrivals} each frame that is next on its link. */
    public void receive(int peer, byte[] bytes, Consumer<Envelope> arrivals) {
        if (peer == self || peer < 0 || peer >= Names.MAX_KERNELS) {
            throw new MalformedException("kernel " + self + " has no link from kernel " + peer);
        }
        Packet packet = Packet.decode(bytes);
        List<Envelope> fresh = new ArrayList<>();
        boolean hasGap = false;
        for (Bundle bundle : packet.bundles()) {
            long expected = gate.received(peer) + fresh.size() + 1;
            if (isNew(bundle, expected)) {
                fresh.addAll(bundle.open(peer, self));
            }
            hasGap |= bundle.firstSequence() > expected;
        }
        Link link = link(peer);
        if (packet.received() > link.outbox.sealed() || packet.acknowledged() > gate.received(peer)) {
            throw new LostHistoryException("kernel " + peer + " has had " + packet.received() + " frames from kernel "
                    + self + " and has been told that " + packet.acknowledged() + " of its own arrived, but kernel "
                    + self
                    + " remembers " + link.outbox.sealed() + " and " + gate.received(peer));
        }
        link.heard(packet, nowMillis);
        if (hasGap) {
            link.reportGap(nowMillis);
        } else if (!packet.bundles().isEmpty()) {
            link.oweReply(nowMillis, bytes.length, false);
        }
        touch(link);
        fresh.forEach(arrivals);
    }

    /** Lets a peer hear, in good time, that a frame of its own has left the gate. */
    public void reportPassed(int peer) {
        if (peer != self) {
            link(peer).oweReply(nowMillis, 0, false);
            touch(link(peer));
        }
    }

    public void routeChanged(int peer) {
        if (peer != self) {
            link(peer).reroute(nowMillis);
            touch(link(peer));
        }
    }

    /** When a seal next has something to put out, by the steady clock, or Long.MAX_VALUE. */
    public long dueMillis() {
        return Math.min(touchedDueMillis, waiting.isEmpty() ? Long.MAX_VALUE : waiting.first().scheduledMillis);
    }

    /** Stores the new frames, and puts out the packets that are due. */
    public void seal(List<Output> outputs) {
        while (!waiting.isEmpty() && waiting.first().scheduledMillis <= nowMillis) {
            touch(waiting.first());
        }
        for (Link link : touched) {
            link.outbox.seal(encoder);
            if (!link.outbox.marks().equals(storedMarks(link.peer))) {
                marks.put(link.peer, 0, link.outbox.marks());
            }
            link.transmit(nowMillis, gate, outputs);
            if (link.isMovingWith(JAMMED_BYTES)) {
                jammed.add(link);
            }
            link.isTouched = false;
            link.scheduledMillis = link.dueMillis();
            if (link.scheduledMillis != Long.MAX_VALUE) {
                waiting.add(link);
            }
        }
        touched.clear();
        touchedDueMillis = Long.MAX_VALUE;
    }

    /** Whether large senders should hold back, so that others' frames to a kernel do not have to queue behind theirs. */
    public boolean isCrowded(int receiver) {
        return receiver != self && link(receiver).isMovingWith(CROWDED_BYTES);
    }

    public boolean isJammed(int receiver) {
        return receiver != self && link(receiver).isMovingWith(JAMMED_BYTES);
    }

    public boolean isAnyJammed() {
        jammed.removeIf(link -> !link.isMovingWith(JAMMED_BYTES));
        return !jammed.isEmpty();
    }

    /** The size of the sealed frames that a kernel has not acknowledged. */
    public long backlogBytes(int receiver) {
        return receiver == self ? 0 : link(receiver).outbox.backlogBytes();
    }

    long stalledMillis(int peer) {
        Link link = links.get(peer);
        return link == null ? 0 : link.stalledMillis(nowMillis);
    }

    public long unacknowledgedFrames() {
        return links.values().stream()
                .mapToLong(link -> link.outbox.sent() - link.outbox.acknowledged())
                .sum();
    }

    /** Duplicates are dropped by their sequence number, and no frame is ever skipped. */
    private static boolean isNew(Bundle bundle, long expected) {
        return bundle.firstSequence() == expected;
    }

    private Link link(int peer) {
        Link link = links.get(peer);
        if (link == null) {
            link = new Link(peer, new Outbox(peer, bundles, storedMarks(peer)), settings, flight);
            links.put(peer, link);
        }
        return link;
    }

    private Outbox.Marks storedMarks(int peer) {
        return Objects.requireNonNullElse(marks.peek(peer, 0), Outbox.Marks.START);
    }

    private void touch(Link link) {
        if (!link.isTouched) {
            link.isTouched = true;
            waiting.remove(link);
            touched.add(link);
        }
        touchedDueMillis = Math.min(touchedDueMillis, link.dueMillis());
    }
}
