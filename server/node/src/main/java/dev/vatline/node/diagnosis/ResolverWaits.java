package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Says who has a resolver, and what they are waiting for. */
record ResolverWaits(Why why, Probe probe, Locator locator, Trail trail) {
    private static final int SHOWN = 4;
    private static final int NEARBY_NAMES = 4096;
    private static final int EXAMINED_PROMISES = 10_000;

    void explain(long resolver) {
        List<Found<Fact.Holding>> holders = locator.holders(resolver).entries().stream()
                .filter(entry -> entry.fact().mentions() > 0)
                .toList();
        // It may have been used already, or be inside a message.
        Found<Fact.Resting> frame = locator.frame(
                resolver, it -> it.kind() == Fact.Resting.Kind.RESOLVE || holders.isEmpty(), holders.isEmpty());
        if (frame != null) {
            why.frames.explain(frame.kernel(), frame.fact());
            return;
        }
        if (holders.isEmpty()) {
            why.traffic.notFound(Names.maker(resolver));
        }
        holders.stream().limit(SHOWN).forEach(entry -> holder(entry.kernel(), entry.fact()));
        more(Names.maker(resolver), holders.size() - SHOWN, "more holder");
    }

    private void holder(int kernel, Fact.Holding entry) {
        long vat = entry.holder();
        String who = locator.who(vat);
        if (entry.isKept()) {
            why.frames.client(
                    Wait.Kind.KEPT, vat, why.frames.attendance(vat), who + " has the resolver, and must decide");
            return;
        }
        // A step that keeps a resolver is usually made just after it, so the search starts there.
        Range steps = Range.under(Space.CONTINUATIONS, vat);
        byte[] start = Range.under(Space.CONTINUATIONS, vat, entry.name()).from();
        byte[] end = Range.under(Space.CONTINUATIONS, vat, entry.name() + NEARBY_NAMES)
                .from();
        Query mentions = Query.of(
                Query.Sieve.CONCERNING,
                entry.name(),
                List.of(
                        new Range(Space.CONTINUATIONS, start, end),
                        Range.under(Space.STATES, vat),
                        new Range(Space.CONTINUATIONS, end, steps.to()),
                        new Range(Space.CONTINUATIONS, steps.from(), start)));
        Optional<List<Fact>> found = probe.search(kernel, mentions.atMost((int) Math.min(entry.mentions(), SHOWN)));
        if (found.isEmpty()) {
            trail.add(
                    Wait.Kind.KEPT,
                    kernel,
                    vat,
                    null,
                    who + " must decide. It has saved too much to search for the resolver, unless you add --exact");
            return;
        }
        List<Fact> keepers = found.get();
        for (Fact keeper : keepers) {
            if (keeper instanceof Fact.Continuing step) {
                continuation(kernel, vat, step);
            } else if (keeper instanceof Fact.Saved object) {
                trail.add(
                        Wait.Kind.KEPT,
                        kernel,
                        object.owner(),
                        null,
                        who + " must decide: its object " + Names.show(object.owner()) + " ("
                                + Words.label(object.value())
                                + ") keeps the resolver in a field, until some call uses it");
            }
        }
        if (keepers.isEmpty()) {
            trail.add(
                    Wait.Kind.KEPT,
                    kernel,
                    vat,
                    null,
                    who
                            + (Names.isPromise(vat)
                                    ? " contains the resolver"
                                    : " must decide: it keeps the resolver in a table or in a settled promise, until some call uses it"));
        }
    }

    private void continuation(int kernel, long vat, Fact.Continuing step) {
        String what = locator.who(vat) + " must decide, in the step " + Names.show(step.object()) + "."
                + Words.label(step.message()) + "()";
        long ageMillis = probe.ageMillis(kernel, step.sinceMillis());
        boolean hasDeadline = step.deadlineMillis() != Act.Await.NEVER;
        String deadline =
                hasDeadline ? Instant.ofEpochMilli(step.deadlineMillis()).toString() : "";
        Query stalled =
                Query.of(Query.Sieve.CONCERNING, step.id(), List.of(Range.under(Space.STALLED_STEPS, step.object())));
        boolean isStalled = probe.first(kernel, stalled, Fact.StalledStep.class) != null;
        boolean isDue =
                isStalled || step.missing() == 0 || (hasDeadline && probe.ageMillis(kernel, step.deadlineMillis()) > 0);
        BiConsumer<String, Runnable> add = (state, causes) ->
                trail.add(Wait.Kind.CONTINUATION, kernel, step.id(), ageMillis, what + ", which " + state, causes);
        if (step.hasFailed()) {
            add.accept("failed: `vatline failures` can retry it", () -> {});
        } else if (probe.row(kernel, Space.STALLS, vat, step.id(), Fact.Stalled.class) != null) {
            add.accept("is parked alone", () -> new ParkedWaits(probe, trail).parked(kernel, step.id()));
        } else if (step.awaitsCut() && !isStalled) {
            add.accept("runs only if a connection is cut", () -> {});
        } else if (isDue) {
            add.accept("is ready to run" + probe.pauseOf(probe.vat(vat)), () -> {
                if (!new ParkedWaits(probe, trail).explain(vat, step.object(), "the step")) {
                    why.traffic.paced(vat, step.object(), "the step");
                }
            });
        } else if (step.promises().length == 0) {
            trail.add(Wait.Kind.TIMER, kernel, step.id(), ageMillis, what + ", which runs at " + deadline);
        } else {
            String missing = step.missing() + " of " + Words.count(step.promises().length, "promise");
            add.accept(
                    "waits for " + missing + (hasDeadline ? ", or until " + deadline : ""),
                    () -> awaited(kernel, vat, step.promises()));
        }
    }

    private void awaited(int kernel, long vat, long[] promises) {
        List<Range> rows = Arrays.stream(promises)
                .limit(EXAMINED_PROMISES)
                .mapToObj(promise -> Range.row(Space.ENTRIES, vat, promise))
                .toList();
        List<Fact.Holding> untold = probe.read(kernel, Query.of(rows).withValues(0), Fact.Holding.class).stream()
                .filter(Fact.Holding::isUnresolved)
                .toList();
        untold.stream().limit(SHOWN).forEach(entry -> why.entry(kernel, entry));
        more(kernel, (long) untold.size() - SHOWN + Math.max(0, promises.length - EXAMINED_PROMISES), "more promise");
    }

    private void more(int kernel, long count, String noun) {
        if (count > 0) {
            trail.add(Wait.Kind.MORE, kernel, Names.NONE, null, "and " + Words.count(count, noun));
        }
    }
}
