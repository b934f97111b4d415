package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.NameIndex;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How one turn uses the results of its own sends. That decides how much of the protocol each result needs. */
final class Uses {
    /** The uses of one result. */
    static final class Use {
        int calls;
        boolean isAwaited;
        boolean isReturned;

        /** Whether only one step awaits it, which {@linkplain #mayImplyEntry may stand for its entry}. */
        boolean isImplied;

        /** Whether it is stored or passed, or could be used again before it has settled. */
        boolean escapes;

        boolean isOnlyCalledOnce() {
            return calls == 1 && !isAwaited && !isReturned && !escapes;
        }
    }

    private final NameIndex results = new NameIndex();
    private final List<Use> uses = new ArrayList<>(1);

    /** {@code canTailCall} says whether the turn's reply could be handed on to one of its sends. */
    Uses(List<Act> acts, Outcome outcome, boolean canTailCall) {
        for (Act act : acts) {
            note(act);
        }
        if (canTailCall && outcome instanceof Outcome.Reference(long name) && results.contains(name)) {
            of(name).isReturned = true;
        } else {
            escape(outcome.references());
        }
    }

    static boolean mayImplyEntry(Act.Await await) {
        return await.promises().length == 1
                && await.needed() == 1
                && Names.isPromise(await.promises()[0])
                && await.id() == ImpliedEntries.stepOf(await.promises()[0]);
    }

    Use of(long result) {
        return Objects.requireNonNull(find(result));
    }

    /** Whether a name is a result of this turn's, and has no other use than to be returned. */
    boolean isOnlyReturned(long name) {
        Use use = find(name);
        return use != null && use.isReturned && use.calls == 0 && !use.isAwaited && !use.escapes;
    }

    private @Nullable Use find(long name) {
        int index = results.indexOf(name);
        return index == NameIndex.ABSENT ? null : uses.get(index);
    }

    private void note(Act act) {
        switch (act) {
            case Act.Send send -> {
                Use target = find(send.target());
                if (target != null) {
                    target.calls++;
                }
                escape(send.message().references());
                if (send.result() != Names.NONE) {
                    uses.add(results.add(send.result()), new Use());
                }
            }
            case Act.Await await -> note(await);
            case Act.Resolve resolve -> escape(resolve.outcome().references());
            case Act.Save save -> escape(save.state().references());
            case Act.Put put ->
                escape(Objects.requireNonNullElse(put.row(), Value.EMPTY).references());
            case Act.AwaitRoom await -> escape(await.reference());
            case Act.AwaitCut await -> {
                escape(await.reference());
                escape(await.message().references());
            }
            case Act.Renew(long name) -> escape(name);
            case Act.Trail(long name) -> escape(name);
            case Act.NoteBreak note -> escape(note.reference());
            case Act.Kin kin -> escape(kin.object());
            case Act.Label label -> escape(label.reference());
            case Act.Keep(long name) -> escape(name);
            case Act.Answer answer -> escape(answer.outcome().references());
            case Act.MakeObject _,
                    Act.MakePromise _,
                    Act.Cancel _,
                    Act.MakeVat _,
                    Act.EndVat _,
                    Act.Locate _,
                    Act.UseKey _,
                    Act.Emit _,
                    Act.PassEntries _,
                    Act.MoveVat _,
                    Act.RetryParked _,
                    Act.LearnKin _,
                    Act.SweepKin _,
                    Act.EndRaise _,
                    Act.OpenSession _,
                    Act.Release _,
                    Act.Publish _ -> {}
        }
    }

    /** A continuation that waits for all of its promises, however long that takes, sees them only once settled. */
    private void note(Act.Await await) {
        if (await.needed() < await.promises().length || await.deadlineMillis() != Act.Await.NEVER) {
            escape(await.promises());
            escape(await.message().references());
            return;
        }
        long[] awaited = await.promises();
        if (awaited.length > 1) {
            awaited = awaited.clone();
            Arrays.sort(awaited);
        }
        for (long name : awaited) {
            Use use = find(name);
            if (use != null) {
                use.isImplied = !use.isAwaited && mayImplyEntry(await);
                use.isAwaited = true;
            }
        }
        for (long name : await.message().references()) {
            if (Arrays.binarySearch(awaited, name) < 0) {
                escape(name);
            }
        }
    }

    private void escape(long... names) {
        for (long name : names) {
            Use use = find(name);
            if (use != null) {
                use.escapes = true;
            }
        }
    }
}
