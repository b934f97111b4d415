package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.store.Space;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The ends of chains that are not a program's doing: links, silent kernels and overload. */
record Traffic(Probe probe, Locator locator, Trail trail) {
    private static final int SHOWN = 4;

    /** {@code lead} is the start of a sentence that ends with the link. */
    void link(int sender, int receiver, String lead) {
        Fact.Outgoing link = probe.row(sender, Space.LINKS, receiver, 0, Fact.Outgoing.class);
        // Asking shows whether it is there.
        probe.row(receiver, Space.ARRIVALS, sender, 0, Fact.Incoming.class);
        String backlog = link == null
                ? ""
                : ", which has " + Words.count(link.frames(), "frame") + " of " + Words.size(link.bytes())
                        + " unacknowledged";
        trail.add(
                Wait.Kind.LINK,
                sender,
                Names.NONE,
                link == null ? null : link.stalledMillis(),
                lead + " the link from " + probe.site(sender) + " to " + probe.site(receiver) + backlog,
                () -> Stream.of(sender, receiver)
                        .distinct()
                        .filter(probe::isSilent)
                        .forEach(this::silent));
    }

    void draining(int kernel, Fact.Home place) {
        if (place.forwarder() != Names.NONE && place.forwarderHome() != kernel) {
            link(kernel, place.forwarderHome(), "its queue drains into");
        }
    }

    /** Adds a step if an object is being paced. */
    void paced(long vat, long object, String what) {
        int kernel = probe.kernelOf(vat);
        Fact.Paced pace = probe.row(kernel, Space.PACES, vat, object, Fact.Paced.class);
        if (pace != null) {
            trail.add(
                    Wait.Kind.PACED,
                    kernel,
                    object,
                    null,
                    what + " is held back, because " + Names.show(object) + " in " + locator.who(vat)
                            + " sends too much: it must wait out " + Words.size(pace.debtBytes())
                            + ", and is behind with " + Words.count(pace.calls() + pace.continuations(), "turn"),
                    () -> connections(vat, flow -> flow.connection() == pace.connection()));
        }
    }

    void connections(long vat, Predicate<Fact.Flow> isWanted) {
        int kernel = probe.kernelOf(vat);
        probe.read(kernel, Query.of(Range.under(Space.CONNECTIONS, vat)), Fact.Flow.class).stream()
                .filter(isWanted)
                .limit(SHOWN)
                .forEach(flow -> {
                    boolean isSession = flow.connection() == Charge.SESSION;
                    String text = locator.who(vat) + " has " + Words.size(flow.undeliveredBytes()) + " undelivered"
                            + (isSession ? "" : " on its connection to " + probe.site(flow.connection()))
                            + (flow.isCut() ? ", which is cut until it drains" : "");
                    trail.add(flow.isCut() ? Wait.Kind.CUT : Wait.Kind.BACKLOG, kernel, vat, null, text, () -> {
                        if (!isSession && flow.connection() != kernel) {
                            link(
                                    kernel,
                                    flow.connection(),
                                    "what is not queued there, or wherever it was forwarded, is on");
                        }
                    });
                });
    }

    /** Ends a chain whose next step no kernel has. */
    void notFound(int kernel) {
        if (probe.silentKernels().isEmpty()) {
            trail.add(
                    Wait.Kind.MOVING,
                    kernel,
                    Names.NONE,
                    null,
                    probe.awaitsRepairs()
                            ? "no surviving kernel has it at rest. If it was lost, it fails by the end of `vatline abandon`"
                            : "it is not at rest in any kernel, so it is moving or has just settled: ask again");
        }
        probe.silentKernels().stream().limit(SHOWN).forEach(this::silent);
    }

    private void silent(int kernel) {
        trail.add(
                Wait.Kind.SILENT,
                kernel,
                Names.NONE,
                null,
                "kernel " + kernel + " does not answer; its replicas are on "
                        + String.join(", ", probe.replicas(kernel)));
    }
}
