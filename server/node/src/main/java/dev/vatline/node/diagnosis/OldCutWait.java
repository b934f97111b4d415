package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.values.PlainValues;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A {@code whenCut} wait that one of the first two releases saved without its reference, so that it cannot follow that. */
public record OldCutWait(int kernel, long vat, long id, String step) {
    /** Reads every saved step of the cluster. A wait whose vat moves meanwhile is given where it was last seen. */
    public static List<OldCutWait> findAll(Probe probe) {
        Map<List<Long>, OldCutWait> waits = new LinkedHashMap<>();
        Rereading.run(
                probe,
                () -> probe.forEach(
                        probe.everywhere(Query.of(Range.all(Space.CONTINUATIONS))),
                        Fact.Continuing.class,
                        (kernel, saved) -> saved.vatOfOldCutWait().ifPresent(vat -> {
                            String step = PlainValues.label(saved.message().bytes());
                            waits.put(List.of(vat, saved.id()), new OldCutWait(kernel, vat, saved.id(), step));
                        })));
        return List.copyOf(waits.values());
    }

    public String vatName(Probe probe) {
        Fact.Hosted found = probe.vat(vat);
        return found == null ? Names.show(vat) : found.name();
    }

    /** Runs its step now, as a cut would. Throws if its kernel does not do that. */
    public void run(Probe probe) {
        var order = new Breakage(Space.CONTINUATIONS, vat, id, id, "an old wait for a cut was run before a raise");
        probe.ask(kernel, new AdminRequest.Break(kernel, order)).expect(AdminReply.Done.class);
    }
}
