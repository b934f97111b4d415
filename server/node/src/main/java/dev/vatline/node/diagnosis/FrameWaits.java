package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Space;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Says what holds up a frame that is at rest. */
record FrameWaits(Why why, Probe probe, Locator locator, Trail trail) {

    void explain(int kernel, Fact.Resting frame) {
        String what = Words.of(frame);
        long owner = frame.owner();
        switch (frame.space()) {
            case OUTBOXES -> why.traffic.link(kernel, (int) owner, what + " is on");
            case PARKED -> parked(kernel, frame);
            case HELD ->
                trail.add(Wait.Kind.QUEUED, kernel, owner, null, what + " is queued in " + Names.show(owner), () -> {
                    Fact.Home place = locator.place(kernel, owner);
                    if (place == null) {
                        why.traffic.notFound(kernel);
                    } else {
                        why.place(kernel, place, Names.NONE);
                    }
                });
            case INBOXES -> inbox(kernel, frame);
            case PACED_CALLS -> why.traffic.paced(locator.vatOf(owner), owner, what);
            case STALLED_CALLS -> {
                if (!new ParkedWaits(probe, trail).explain(locator.vatOf(owner), owner, what)) {
                    why.traffic.notFound(kernel);
                }
            }
            case OPEN_CALLS -> {
                Fact.Attendance client = attendance(owner);
                boolean isGiven = client != null && frame.index() <= client.lastDelivered();
                String wait = client == null
                                || !client.isConnected()
                                || frame.obstacle().equals(Fact.Obstacle.NONE)
                        ? (isGiven ? " has been given to " : " waits to be given to ") + locator.who(owner)
                                + ", which has not answered it"
                        : " waits for " + locator.who(owner) + " to publish its label";
                client(Wait.Kind.CLIENT, owner, client, what + wait);
            }
            default -> throw new IllegalArgumentException(frame.space() + " has no frames");
        }
    }

    Fact.@Nullable Attendance attendance(long session) {
        return probe.row(Names.maker(session), Space.SESSIONS, session, 0, Fact.Attendance.class);
    }

    /** Adds a step that waits for a client, and says whether that is there. */
    void client(Wait.Kind kind, long session, Fact.@Nullable Attendance client, String text) {
        int kernel = Names.maker(session);
        if (client == null || client.isConnected()) {
            trail.add(
                    kind,
                    kernel,
                    session,
                    null,
                    text
                            + (client == null
                                    ? ""
                                    : "; it is connected, with " + Words.count(client.openCalls(), "open call")
                                            + " and " + Words.count(client.unreadEvents(), "unread event")));
        } else {
            trail.add(
                    kind,
                    kernel,
                    session,
                    client.sinceMillis() == 0 ? null : probe.ageMillis(kernel, client.sinceMillis()),
                    text + "; it is not connected, and its session ends at "
                            + Instant.ofEpochMilli(client.expiresMillis()));
        }
    }

    private void inbox(int kernel, Fact.Resting frame) {
        Fact.Hosted vat = locator.vat(frame.owner());
        if (vat == null) {
            why.traffic.notFound(kernel);
            return;
        }
        String text = Words.of(frame) + " is in the inbox of " + Words.of(vat) + ", behind "
                + Words.count(Math.max(0, frame.index() - vat.inboxHead()), "other");
        if (vat.isSession()) {
            client(Wait.Kind.INBOX, vat.id(), attendance(vat.id()), text);
        } else {
            trail.add(Wait.Kind.INBOX, kernel, vat.id(), null, text + probe.pauseOf(vat));
        }
    }

    private void parked(int kernel, Fact.Resting frame) {
        long obstacle = frame.obstacle().subject();
        long ageMillis = probe.ageMillis(kernel, frame.obstacle().sinceMillis());
        String parked = Words.of(frame) + " waits at the gate of " + probe.site(kernel);
        if (frame.obstacle().isSeam()) {
            trail.add(
                    Wait.Kind.SEAM,
                    kernel,
                    frame.target(),
                    ageMillis,
                    parked
                            + ", at a seam: calls that its sender made on a promise for the same object must arrive first",
                    () -> {
                        Found<Fact.Resting> earlier =
                                locator.frame(obstacle, other -> other.seam() == obstacle && isOnOldPath(other), true);
                        if (earlier == null) {
                            why.traffic.notFound(kernel);
                        } else {
                            explain(earlier.kernel(), earlier.fact());
                        }
                    });
            return;
        }
        if (obstacle == frame.index() && Names.isHost(frame.target())) {
            trail.add(
                    Wait.Kind.INBOX,
                    kernel,
                    frame.target(),
                    ageMillis,
                    parked + ", until the directory has read its caller's earlier requests");
            return;
        }
        if (obstacle == frame.index()) {
            trail.add(
                    Wait.Kind.MOVING,
                    kernel,
                    Names.NONE,
                    ageMillis,
                    "that frame has been sent on after a vat that has moved, and its new kernel has not confirmed it");
            return;
        }
        int sender = Position.sender(obstacle);
        trail.add(
                Wait.Kind.FENCE,
                kernel,
                frame.target(),
                ageMillis,
                parked + ": its fence names frame " + Position.sequence(obstacle) + " from " + probe.site(sender),
                () -> {
                    Found<Fact.Resting> earlier = locator.at(kernel, obstacle);
                    if (earlier == null) {
                        why.traffic.link(sender, kernel, "that frame must come by");
                    } else {
                        explain(earlier.kernel(), earlier.fact());
                    }
                });
    }

    /** A call that has reached its object's queues has been counted at the seam. */
    private static boolean isOnOldPath(Fact.Resting frame) {
        return frame.space() == Space.OUTBOXES || frame.space() == Space.PARKED || frame.space() == Space.HELD;
    }
}
