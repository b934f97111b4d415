package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ends the frames that cannot go on as they are: those for an abandoned kernel, and those that follow a lost frame. */
public record LostFrames(
        Links links,
        Abandonments abandonments,
        Transit transit,
        Places places,
        Replies replies,
        KeptAnswers keptAnswers) {
    /** Does one step of an agenda's task. What these frames held may have gone further, so only a {@link Survey} can tell. */
    public void discardSome(int peer) {
        for (Envelope envelope : links.discardSome(peer)) {
            var _ = keptAnswers.offer(peer, envelope.frame());
            if (envelope.frame() instanceof Frame.Verdict verdict) {
                end(verdict);
            } else if (envelope.frame() instanceof MoveFrame.Failed failed) {
                replies.failures().get().add(Names.NONE, failed.failure(), failed.times());
            } else if (isLeftToOperator(envelope.frame())) {
                replies.fail(Reply.NONE, Errors.abandoned(peer).asUnknown());
            } else if (outcomeForCaller(envelope.frame()) instanceof Outcome.Failure failure) {
                replies.fail(Reply.NONE, UnseenResults.perhapsSeen(failure));
            }
        }
    }

    /** Whether a frame stands for a call whose failure would have been listed, since no program waits for it. */
    private static boolean isLeftToOperator(Frame frame) {
        return switch (MoveFrame.inside(frame)) {
            case Frame.Unseen unseen -> unseen.look() != Frame.Look.NOT_YET;
            case Call call -> !call.reply().isWanted();
            case Frame.Watch watch ->
                Replies.isOperator(watch.watcher().holder(), watch.watcher().ticket());
            case MoveFrame.Queued queued -> isLeftToOperator(queued.frame());
            default -> false;
        };
    }

    /** Takes a frame that was posted to an abandoned kernel. It is not a call, since {@link Relay} sends none that way. */
    void takeReturned(Envelope envelope) {
        if (outcomeForCaller(envelope.frame()) instanceof Outcome.Failure failure) {
            replies.fail(Reply.NONE, failure);
        }
        if (!keptAnswers.offer(envelope.receiver(), envelope.frame())) {
            end(envelope.frame());
        }
    }

    /** Ends a frame whose target is nowhere. */
    private void end(Frame frame) {
        switch (frame) {
            case Frame.Watch watch -> fail(watch.watcher());
            case Frame.Unseen unseen
            when unseen.look() != Frame.Look.NOT_YET -> replies.fail(Reply.NONE, Errors.outcomeLost());
            case Frame.Verdict verdict ->
                Optional.ofNullable(verdict.unseen()).ifPresent(failure -> replies.fail(Reply.NONE, failure));
            case Frame.Resolved resolved ->
                transit.discard(withoutSpared(resolved.answer().copies()));
            case MoveFrame.Told told -> transit.discard(told.answer().copies());
            case Frame.Resolve resolve -> transit.discard(resolve.resolution());
            default -> {}
        }
    }

    /** Takes a stranded frame. Returns what of it is still to be done, since counts and seams must add up all the same. */
    @Nullable
    Frame strand(long position, Frame frame) {
        if (frame instanceof Frame.Resolved) {
            return frame;
        }
        if (frame instanceof Frame.SpareWatch) {
            return null;
        }
        links.strand(position);
        places.doubtCounts(countedBy(frame));
        return switch (frame) {
            case Frame.Count count -> lacksPlace(count.target()) ? null : count;
            case Frame.Watch watch -> strand(watch);
            case Frame.Unseen unseen
            when lacksPlace(unseen.target()) -> {
                end(unseen);
                yield null;
            }
            case Frame.Close close -> lacksPlace(close.target()) ? null : sever(close);
            case Frame.Resolve resolve -> {
                transit.discard(resolve.resolution());
                yield new Frame.Resolve(resolve.target(), Answer.of(Errors.outcomeLost()));
            }
            default -> frame;
        };
    }

    private static long countedBy(Frame frame) {
        return switch (frame) {
            case Frame.Count count -> count.target();
            case Frame.Watch watch -> watch.target();
            case Frame.Close close -> close.target();
            default -> Names.NONE;
        };
    }

    /** What a frame would tell the maker of a call, or null. Any other holder was given the result, and that is a look. */
    private static @Nullable Outcome outcomeForCaller(Frame frame) {
        return switch (frame) {
            case Frame.Resolved resolved
            when resolved.holder() != Names.NONE -> resolved.answer().outcome();
            case MoveFrame.Told told
            when told.ticket() == told.promise() -> told.answer().outcome();
            default -> null;
        };
    }

    /**
     * An object in an answer to a lost shard may be a new vat's root, which nothing else holds until the vat has its name
     * again. So until the first repair its weight is left for a survey to find, like any other that is lost.
     */
    private List<Copy> withoutSpared(List<Copy> copies) {
        return abandonments.awaitsRepair()
                ? copies.stream()
                        .filter(copy -> Names.kind(copy.name()) != Names.Kind.OBJECT)
                        .toList()
                : copies;
    }

    /**
     * An answer that is an object would say that the calls ahead of the watch have been sent on. But the watch may be the only
     * search for a cycle, so it goes on as one that wants no answer.
     */
    private @Nullable Frame strand(Frame.Watch watch) {
        Place place = places.edit(watch.target());
        if (place != null && place.value != null) {
            return watch;
        }
        fail(watch.watcher());
        if (place == null) {
            return null;
        }
        return watch.holds()
                ? new Frame.Count(watch.target(), 1)
                : new Frame.Watch(
                        watch.target(),
                        false,
                        Watcher.PROBE.through(watch.watcher().via()));
    }

    private static Frame sever(Frame.Close close) {
        return close.reach() == Frame.Reach.SPLICE || close.reach() == Frame.Reach.MARKER
                ? new Frame.Close(close.target(), close.drops(), close.ticket(), Frame.Reach.SEVERED, close.via())
                : close;
    }

    /** The call that would have made the place may be what was lost. */
    private boolean lacksPlace(long target) {
        return Names.isPromise(target) && places.edit(target) == null;
    }

    private void fail(Watcher watcher) {
        if (!watcher.isProbe()) {
            replies.answer(watcher, _ -> Answer.of(Errors.outcomeLost()));
        }
    }
}
