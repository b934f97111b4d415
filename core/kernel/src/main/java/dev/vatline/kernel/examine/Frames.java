package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact.Resting.Kind;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.store.Space;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Describes frames that are at rest. */
public final class Frames {
    private static final int NAMED_STEPS = 16;

    private Frames() {}

    public static Fact.Resting at(Space space, long owner, long index, Frame frame) {
        return at(space, owner, index, frame, Fact.Obstacle.NONE);
    }

    public static Fact.Resting at(Space space, long owner, long index, Frame frame, Fact.Obstacle obstacle) {
        Site site = new Site(space, owner, index, frame.target(), obstacle);
        return switch (frame) {
            case Call call -> site.call(call);
            case MoveFrame.Detour detour -> at(space, owner, index, detour.frame(), obstacle);
            case MoveFrame.Queued queued -> at(space, owner, index, queued.frame(), obstacle);
            case MoveFrame.Told told ->
                at(space, owner, index, new Frame.Resolved(told.vat(), told.ticket(), told.answer()), obstacle);
            case Frame.Resolved(long holder, long ticket, Answer answer) ->
                new Site(space, owner, index, holder, obstacle).other(Kind.ANSWER, ticket, Names.NONE, names(answer));
            case MoveFrame _, Frame.Count _, Frame.Renew _ -> site.bare(Kind.COUNT);
            case Frame.Watch watch -> site.other(Kind.WATCH, watch.watcher().ticket(), Names.NONE, LongStream.empty());
            case Frame.SpareWatch spare ->
                site.other(Kind.WATCH, spare.watcher().ticket(), Names.NONE, LongStream.empty());
            case Frame.Close close -> site.other(Kind.CLOSE, Names.NONE, close.ticket(), LongStream.empty());
            case Frame.Unseen _, Frame.Verdict _ -> site.bare(Kind.CLOSE);
            case Frame.Splice _ -> site.bare(Kind.SPLICE);
            case Frame.Resolve(long resolver, Resolution resolution) ->
                site.other(
                        Kind.RESOLVE,
                        Names.NONE,
                        Names.NONE,
                        LongStream.concat(LongStream.of(resolver), names(resolution)));
            case Frame.Credit _, Frame.Debit _, Frame.Debited _, Frame.Stranded _, Frame.Inquiry _, Frame.Retired _ ->
                site.bare(Kind.CREDIT);
        };
    }

    public static LongStream names(Resolution resolution) {
        return switch (resolution) {
            case Answer answer -> answer.copies().stream().mapToLong(Copy::name);
            case Resolution.Onward onward -> LongStream.of(onward.promise());
        };
    }

    private record Site(Space space, long owner, long index, long target, Fact.Obstacle obstacle) {
        Fact.Resting call(Call call) {
            List<Parcel> parcels = call.steps().toList();
            Watcher watcher = call.reply().watcher();
            return new Fact.Resting(
                    space,
                    owner,
                    index,
                    Kind.CALL,
                    target,
                    call.reply().place(),
                    watcher == null ? Names.NONE : watcher.ticket(),
                    call.tag() == null ? Names.NONE : call.tag().ticket(),
                    parcels.stream()
                            .limit(NAMED_STEPS)
                            .map(parcel -> Excerpt.of(parcel.value(), Query.NAME_BYTES))
                            .toList(),
                    call.steps().sizeBytes(),
                    parcels.stream()
                            .flatMap(parcel -> parcel.copies().stream())
                            .mapToLong(Copy::name)
                            .toArray(),
                    obstacle,
                    Optional.ofNullable(call.context().trace()).map(trace -> trace.traceHigh() ^ trace.traceLow()),
                    Optional.ofNullable(call.context().charge())
                            .map(charge -> new Fact.Sender(charge.vat(), charge.connection())));
        }

        Fact.Resting bare(Kind kind) {
            return other(kind, Names.NONE, Names.NONE, LongStream.empty());
        }

        Fact.Resting other(Kind kind, long ticket, long seam, LongStream references) {
            return new Fact.Resting(
                    space,
                    owner,
                    index,
                    kind,
                    target,
                    Names.NONE,
                    ticket,
                    seam,
                    List.of(),
                    0,
                    references.toArray(),
                    obstacle,
                    Optional.empty(),
                    Optional.empty());
        }
    }
}
