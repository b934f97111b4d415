package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.diagnosis.Wait;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.simulator.abandon.Site.Book;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ann was made in the south, and leaves it before it is abandoned. Her ids still name it. */
class DiagnosisAfterALossTest {
    private final Site site = Site.small();
    private final Book ann = site.book("ann", 2);

    @Test
    void aCycleInHerIsCollected() {
        Book one = site.client.await(ann.another());
        Book other = site.client.await(ann.another());
        site.client.await(one.keep(other));
        site.client.await(other.keep(one));
        site.client.release(one);
        site.client.release(other);
        leaveAndAbandon();

        assertThat(collect(1).cycles().getFirst().members())
                .map(Cycles.Member::vat)
                .containsExactly("vat \"ann\"", "vat \"ann\"");
        site.world.settle();
        assertThat(collect(2).objectCount()).isZero();
    }

    @Test
    void aWaitForHerIsExplained() {
        leaveAndAbandon();
        var _ = ann.whenOpen();
        site.world.settle();

        assertThat(explainAll()).anyMatch(wait -> wait.contains("vat \"ann\""));
    }

    @Test
    void herContentsAreShownByHerNameAndByHerId() {
        leaveAndAbandon();
        var all = new VatContents.Selection(10, Names.NONE, Names.NONE);

        VatContents contents = VatContents.of(probe(), "ann", all);

        assertThat(contents.kernel()).isOne();
        assertThat(VatContents.of(probe(), contents.id(), all)).isEqualTo(contents);
    }

    @Test
    void aFailureThatSheBroughtAlongIsDismissedByItsId() {
        site.client.release(ann.refuse());
        site.world.settle();
        long[] ids = {site.world.kernel(2).failures().getFirst().id()};
        leaveAndAbandon();
        Incidents failures = new Incidents(probe(), Space.FAILURES, null, null);

        assertThat(failures.decide(Decide.Action.DISMISS, ids, "")).isOne();
        assertThat(failures.decide(Decide.Action.DISMISS, ids, "")).isZero();
    }

    @Test
    void aWaitForTheLostKernelIsListedAndExplainedBeforeTheRepairs() {
        var _ = ann.whenOpen();
        site.world.settle();
        site.loseTheSouth();

        assertThat(explainAll())
                .anyMatch(wait -> wait.contains("kernel 2 (abandoned)"))
                .anyMatch(wait -> wait.contains("`vatline abandon`"));
    }

    private void leaveAndAbandon() {
        site.move("ann", 1);
        site.abandonTheSouth();
    }

    private List<String> explainAll() {
        return Promises.list(probe(), Query.Sieve.OLDEST, 10).promises().stream()
                .map(row -> Why.explain(probe(), Words.name(row.promise(), Names.Kind.PROMISE)))
                .flatMap(explanation -> explanation.waits().stream())
                .map(Wait::text)
                .toList();
    }

    private Cycles collect(long search) {
        return Cycles.collect(probe(), new Cycles.Search(search, Long.MAX_VALUE), 10);
    }

    private Probe probe() {
        return new Probe(site.world.operator("east"), site.world::await, (_, _) -> {});
    }
}
