package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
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
import java.util.stream.LongStream;

/** Describes frames that are at rest. */
public final class Frames {
    private static final int NAMED_STEPS = 16;

    private Frames() {}

    public static Fact.Resting at(Space space, long owner, long index, Frame frame) {
        return at(space, owner, index, frame, Fact.Obstacle.NONE);
    }

    public static Fact.Resting at(Space space, long owner, long index, Frame frame, Fact.Obstacle obstacle) {
        Site site = new Site(space, owner, index, obstacle);
        return switch (frame) {
            case Call call -> site.call(call);
            case MoveFrame.Detour detour -> at(space, owner, index, detour.frame(), obstacle);
            case MoveFrame.Queued queued -> at(space, owner, index, queued.frame(), obstacle);
            case MoveFrame.Told told ->
                at(space, owner, index, new Frame.Resolved(told.vat(), told.ticket(), told.answer()), obstacle);
            case MoveFrame _ ->
                site.other(Fact.Resting.Kind.COUNT, Names.NONE, Names.NONE, Names.NONE, LongStream.empty());
            case Frame.Count count ->
                site.other(Fact.Resting.Kind.COUNT, count.target(), Names.NONE, Names.NONE, LongStream.empty());
            case Frame.Watch watch ->
                site.other(
                        Fact.Resting.Kind.WATCH,
                        watch.target(),
                        watch.watcher().ticket(),
                        Names.NONE,
                        LongStream.empty());
            case Frame.Resolved answer ->
                site.other(
                        Fact.Resting.Kind.ANSWER, answer.holder(), answer.ticket(), Names.NONE, names(answer.answer()));
            case Frame.Close close ->
                site.other(Fact.Resting.Kind.CLOSE, close.target(), Names.NONE, close.ticket(), LongStream.empty());
            case Frame.Unseen unseen ->
                site.other(Fact.Resting.Kind.CLOSE, unseen.target(), Names.NONE, Names.NONE, LongStream.empty());
            case Frame.Splice splice ->
                site.other(Fact.Resting.Kind.SPLICE, splice.target(), Names.NONE, Names.NONE, LongStream.empty());
            case Frame.Resolve resolve ->
                site.other(
                        Fact.Resting.Kind.RESOLVE,
                        resolve.target(),
                        Names.NONE,
                        Names.NONE,
                        LongStream.concat(LongStream.of(resolve.target()), names(resolve.resolution())));
            case Frame.Renew(long target) ->
                site.other(Fact.Resting.Kind.COUNT, target, Names.NONE, Names.NONE, LongStream.empty());
            case Frame.Credit _, Frame.Debit _, Frame.Debited _, Frame.Stranded _, Frame.Inquiry _, Frame.Retired _ ->
                site.other(Fact.Resting.Kind.CREDIT, Names.NONE, Names.NONE, Names.NONE, LongStream.empty());
        };
    }

    public static LongStream names(Resolution resolution) {
        return switch (resolution) {
            case Answer answer -> answer.copies().stream().mapToLong(Copy::name);
            case Resolution.Onward onward -> LongStream.of(onward.promise());
        };
    }

    private record Site(Space space, long owner, long index, Fact.Obstacle obstacle) {
        Fact.Resting call(Call call) {
            List<Parcel> parcels = call.steps().toList();
            Watcher watcher = call.reply().watcher();
            return new Fact.Resting(
                    space,
                    owner,
                    index,
                    Fact.Resting.Kind.CALL,
                    call.target(),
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
                    obstacle);
        }

        Fact.Resting other(Fact.Resting.Kind kind, long target, long ticket, long seam, LongStream references) {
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
                    obstacle);
        }
    }
}
