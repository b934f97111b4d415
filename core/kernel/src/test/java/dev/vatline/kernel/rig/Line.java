package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.Principal;
import dev.vatline.wire.session.ToClient;
import dev.vatline.wire.session.ToClientReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** One client process's side of the session protocol: it reconnects, sends again, and hands on each event once. */
public final class Line {
    public static final Principal PRINCIPAL = new Principal("tester", new byte[] {7});

    private final Rig rig;
    private final Machine machine;
    private final FromClient.Attach first;
    private final Consumer<Event> handler;
    private final long delayMillis;
    private final Deque<FromClient.Request> unsaved = new ArrayDeque<>();
    private final Deque<Event.Lease> leases = new ArrayDeque<>();
    private int serialsUsed;
    private long connection;
    private boolean everAttached;
    private boolean attached;
    private boolean over;
    private String ending;
    private long requests;
    private long allowedBytes;
    private long eventsSeen;

    public Line(Rig rig, Machine machine, String session, boolean lasting, Consumer<Event> handler) {
        this.rig = rig;
        this.machine = machine;
        this.handler = handler;
        first = new FromClient.Attach(session, lasting, rig.dice.nextLong(1, Long.MAX_VALUE), false, 0);
        delayMillis = rig.has(Weather.UNEVEN_LINKS) ? rig.dice.nextInt(30) : 0;
        connect();
    }

    public boolean canName() {
        return !leases.isEmpty();
    }

    public long fresh(Names.Kind kind) {
        if (serialsUsed == leases.element().serials()) {
            leases.remove();
            serialsUsed = 0;
        }
        return Names.of(machine.id, leases.element().firstSerial() + serialsUsed++, kind);
    }

    public void request(List<Act> acts, FromClient.Once once) {
        FromClient.Request request = new FromClient.Request(++requests, List.copyOf(acts), once, null);
        unsaved.add(request);
        if (attached) {
            send(List.of(request));
        }
    }

    /** This client does not keep to it. */
    public long allowedBytes() {
        return allowedBytes;
    }

    public boolean allSaved() {
        return unsaved.isEmpty();
    }

    /** Why the kernel ended this incarnation, or null. */
    public String ending() {
        return ending;
    }

    public void leave() {
        send(List.of(new FromClient.Leave()));
        die();
    }

    /** The process stops. What it has already written may still arrive. */
    public void die() {
        over = true;
        long last = connection;
        rig.clock.after(delayMillis, () -> machine.disconnect(last));
    }

    public void dropConnection() {
        machine.disconnect(connection);
    }

    private void connect() {
        if (over) {
            return;
        }
        if (!machine.isUp()) {
            rig.clock.after(20, this::connect);
            return;
        }
        connection = machine.connect(new Connection(), PRINCIPAL);
        send(List.of(new FromClient.Attach(
                first.session(), first.lasting(), first.incarnation(), everAttached, eventsSeen)));
    }

    private void send(List<FromClient> messages) {
        long on = connection;
        List<byte[]> packets = FromClient.encode(messages, rig.settings.chunkBytes());
        rig.clock.after(delayMillis, () -> packets.forEach(packet -> machine.receiveFromClient(on, packet)));
    }

    private void read(List<ToClient> messages) {
        long seenBefore = eventsSeen;
        for (ToClient message : messages) {
            switch (message) {
                case ToClient.Attached(long saved) -> {
                    attached = true;
                    everAttached = true;
                    unsaved.removeIf(request -> request.sequence() <= saved);
                    send(new ArrayList<>(unsaved));
                }
                case ToClient.Saved(long saved) -> unsaved.removeIf(request -> request.sequence() <= saved);
                case ToClient.Numbered(long number, Event event) -> handle(number, event);
                case ToClient.Dependents _, ToClient.OpenKeys _, ToClient.Time _ ->
                    throw new AssertionError("it never asks");
                case ToClient.Allowed(long bytes) -> allowedBytes = bytes;
                case ToClient.Preview _ -> throw new AssertionError("the rig wants no previews");
                case ToClient.Displaced _ -> throw new AssertionError("the rig abandons no connection");
                case ToClient.Ended(ToClient.Cause cause, String reason) -> {
                    ending = cause + ": " + reason;
                    die();
                }
            }
        }
        if (eventsSeen > seenBefore) {
            send(List.of(new FromClient.Acknowledge(eventsSeen)));
        }
    }

    private void handle(long number, Event event) {
        if (number != ++eventsSeen) {
            throw new AssertionError(first.session() + " got event " + number + " in place of " + eventsSeen);
        }
        if (event instanceof Event.Lease lease) {
            leases.add(lease);
        }
        handler.accept(event);
    }

    private final class Connection implements Machine.Peer {
        private final ToClientReader reader = new ToClientReader();
        private boolean open = true;

        @Override
        public void receive(byte[] packet) {
            rig.clock.after(delayMillis, () -> {
                if (open && !over) {
                    read(reader.read(packet));
                }
            });
        }

        @Override
        public void closed() {
            open = false;
            attached = false;
            rig.clock.after(rig.dice.nextInt(1, 50), Line.this::connect);
        }
    }
}
