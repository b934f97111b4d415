package dev.vatline.kernel.host;

import dev.vatline.base.Decoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.examine.Examination;
import dev.vatline.kernel.examine.Excerpt;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Frames;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.link.LinkFacts;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.OrderFacts;
import dev.vatline.kernel.session.Session;
import dev.vatline.kernel.session.Sessions;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Failures;
import dev.vatline.kernel.vat.ImpliedEntries;
import dev.vatline.kernel.vat.MoveOut;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.ParkedTurns;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.Topics;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.VatMeters;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Every kind of row, for an operator. Those of vats and sessions are read here. */
record VatFacts(
        Store store,
        Settings settings,
        Links links,
        Sessions sessions,
        Failures failures,
        Parking parking,
        VatMeters meters)
        implements Examination.Reader {
    @Override
    public List<? extends Fact> read(Space space, byte[] bytes, Decoder in, int valueBytes) {
        ByteBuffer numbers = ByteBuffer.wrap(Arrays.copyOf(bytes, 2 * Long.BYTES));
        Key key = new Key(numbers.getLong(), numbers.getLong());
        return switch (space) {
            case LINKS, ARRIVALS, OUTBOXES, PARKED -> LinkFacts.read(store.kernel(), links, space, key, in);
            case VATS -> {
                Vat vat = Vat.read(in);
                yield List.of(new Fact.Hosted(
                        vat.id,
                        vat.name,
                        vat.program,
                        vat.isSession,
                        vat.isEnding,
                        vat.inbox.head(),
                        vat.inbox.length(),
                        vat.notices.length(),
                        meters.of(vat.id, "")));
            }
            case SAVED_SIZES -> List.of(new Fact.Sizes(key.major(), store.savedSizes.describe(key.major(), in)));
            case LEAVING_VATS -> {
                MoveOut move = MoveOut.read(in);
                yield List.of(new Fact.Leaving(move.describe(store.kernel()), !move.canBeGivenUp()));
            }
            case SESSIONS -> List.of(attendance(Session.read(in)));
            case STATES -> List.of(new Fact.Saved(key.minor(), new byte[0], Excerpt.of(Value.read(in), valueBytes)));
            case OBJECT_ROWS -> {
                byte[] own = Arrays.copyOfRange(bytes, Long.BYTES, bytes.length);
                int shownBytes = Topics.isOfHistory(key.major(), own) ? 0 : valueBytes;
                yield List.of(new Fact.Saved(key.major(), own, Excerpt.of(Value.read(in), shownBytes)));
            }
            case CONTINUATIONS -> {
                Continuation step = Continuation.read(in);
                yield List.of(new Fact.Continuing(
                        key.minor(),
                        step.object,
                        Excerpt.of(step.message, valueBytes),
                        step.awaited(),
                        step.missing,
                        step.deadlineMillis,
                        step.connection != Continuation.NO_CONNECTION,
                        step.isCall || failures.has(key.minor()),
                        step.sinceMillis,
                        Optional.of(key.major()).filter(_ -> step.isOldCutWait())));
            }
            case INBOXES ->
                switch (Mail.read(in)) {
                    case Mail.Delivery(Call call) -> List.of(Frames.at(space, key.major(), key.minor(), call));
                    case Mail.Told told ->
                        List.of(Frames.at(
                                space,
                                key.major(),
                                key.minor(),
                                new Frame.Resolved(key.major(), told.ticket(), told.answer())));
                    case Mail.Unheld _,
                            Mail.Resume _,
                            Mail.ResumeAll _,
                            Mail.NextSender _,
                            Mail.RetryParked _,
                            Mail.NextRequest _,
                            Mail.Due _ -> List.of();
                };
            case FAILURES -> {
                Failures.Row row = Failures.Row.read(in);
                yield failures.isListed(row)
                        ? List.of(new Fact.Failed(row.failure(), failures.canRetry(row)))
                        : List.of();
            }
            case PARKED_TURNS -> {
                // Those of a vat that moves arrive before it does.
                ParkedTurns.Row row = ParkedTurns.Row.read(in);
                yield store.tableOf(Space.VATS).peek(row.vat, 0) == null
                        ? List.of()
                        : List.of(new Fact.Parked(parking.describe(key.minor(), row)));
            }
            case STALLS -> {
                Parking.Stall stall = Parking.Stall.read(in);
                long[] via = parking.via(key.minor(), stall.calls.head());
                yield List.of(new Fact.Stalled(
                        key.major(), key.minor(), stall.parked, stall.calls.length(), stall.steps.length(), via));
            }
            case STALLED_STEPS -> {
                Parking.StalledStep step = Parking.StalledStep.read(in);
                yield List.of(new Fact.StalledStep(key.major(), step.id(), step.promises()));
            }
            case OPEN_CALLS -> {
                Call call = Call.readFields(in);
                Fact.Obstacle obstacle = sessions.awaitsLabel(key.major(), call)
                        ? new Fact.Obstacle(call.target(), false, 0)
                        : Fact.Obstacle.NONE;
                yield List.of(Frames.at(space, key.major(), key.minor(), call, obstacle));
            }
            case PACED_CALLS, STALLED_CALLS -> List.of(Frames.at(space, key.major(), key.minor(), Call.readFields(in)));
            case PACES -> {
                ObjectThrottle.Pace pace = ObjectThrottle.Pace.read(in);
                yield List.of(OrderFacts.paced(key, pace.debt, pace.calls.length(), pace.continuations.length()));
            }
            default -> OrderFacts.read(settings.caps(), space, key, in, valueBytes);
        };
    }

    @Override
    public List<byte[]> keys(Rows rows, byte[] from, byte[] to, int limit) {
        return Space.of(from) == Space.ENTRIES
                ? ImpliedEntries.keys(rows, from, to, limit)
                : rows.keys(from, to, limit);
    }

    @Override
    public byte @Nullable [] row(Rows rows, byte[] key) {
        return Space.of(key) == Space.ENTRIES ? ImpliedEntries.row(rows, key) : rows.get(key);
    }

    private Fact.Attendance attendance(Session session) {
        long lifeMillis = session.lifetimeMillis(settings);
        // Its connection went with an earlier leader, at some time since its alarm was set, and it gets another term.
        long sinceMillis = session.wasConnected ? 0 : session.alarmMillis - lifeMillis;
        return new Fact.Attendance(
                session.id,
                sessions.attachment(session.id) != null,
                sinceMillis,
                session.alarmMillis + (session.wasConnected ? lifeMillis : 0),
                session.openCalls,
                session.lastGiven(),
                session.events.length());
    }
}
