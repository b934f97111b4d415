package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call follows one that its sender has yet to deliver, and the only kernel that saw that commit is abandoned. */
class OverriddenFenceTest {
    private static final int TARGET = 1;
    private static final int SENDER = 3;
    private static final int BETWEEN = 6;
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    private final Site site = Site.large();
    private final World world = site.world;
    private SimulatedNode target;
    private SimulatedNode sender;
    private Image beforeTheFirst;
    private Promise<List<String>> second;

    @BeforeEach
    void followACallThatHasNotArrived() {
        Book book = site.book(site.nameInShard(TARGET), TARGET);
        site.client.await(site.book(site.nameInShard(SENDER), SENDER).keep(book));
        site.book(site.nameInShard(BETWEEN), BETWEEN);
        Client witness = site.clientOn(BETWEEN);
        Book giver = lookUp(witness, SENDER);
        Book keeper = lookUp(witness, BETWEEN);
        Client follower = site.clientOn(0);
        Book between = lookUp(follower, BETWEEN);
        world.settle();
        target = world.leaderOf(TARGET);
        sender = world.leaderOf(SENDER);
        beforeTheFirst = sender.saveDisk();

        target.crash();
        witness.await(giver.passKept(keeper));
        second = follower.await(between.kept()).write("second");
        world.run(A_WHILE);
        world.leaderOf(BETWEEN).destroy();
    }

    @Test
    void theCallGetsAnOutcomeIfTheSenderRestarts() {
        sender.crash();
        sender.restart();
        abandonTheKernelBetween();

        assertThat(world.runUntil(second::isSettled, A_WHILE)).isTrue();
        assertThat(second.get()).containsExactly("first", "second");
    }

    @Test
    void aCallGetsAnOutcomeIfAnOverrideGivesUpTheCallBeforeIt() {
        overrideTheSender();
        abandonTheKernelBetween();

        assertThat(world.runUntil(second::isSettled, Duration.ofMinutes(2)))
                .as("it has an outcome")
                .isTrue();
        assertThat(site.failureOf(second)).isEqualTo("Stranded");
    }

    @Test
    void aCallIsStrandedThoughTheOverriddenKernelHasNothingMoreToSendToItsTarget() {
        overrideTheSender();
        target.restart();
        world.run(A_WHILE);
        site.amend(new MetadataChange.Abandon(List.of(BETWEEN), ""));
        site.repair();

        assertThat(world.runUntil(second::isSettled, A_WHILE)).isTrue();
        assertThat(site.failureOf(second)).isEqualTo("Stranded");
    }

    @Test
    void statusNamesTheLinkWhileSuchACallWaits() {
        overrideTheSender();
        target.restart();
        world.run(A_WHILE);
        Client late = site.clientOn(SENDER);
        late.await(lookUp(late, TARGET).another());
        world.run(A_WHILE);

        var reports = (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status()));
        assertThat(new Health(reports).problems())
                .anyMatch(problem -> problem.contains("from kernel 3 on west-0 to kernel 1 on east-1"));
    }

    private void overrideTheSender() {
        sender.restoreDisk(beforeTheFirst);
        sender.restart();
        world.run(A_WHILE);
        var _ = world.await(world.operator("west").ask(new AdminRequest.OverrideGate(SENDER, OverrideConsent.TO_LOSS)));
    }

    /** The sender then shows that it serves, and that its link to the target works. */
    private void abandonTheKernelBetween() {
        target.restart();
        world.run(A_WHILE);
        site.amend(new MetadataChange.Abandon(List.of(BETWEEN), ""));
        site.repair();
        Client late = site.clientOn(SENDER);
        late.await(lookUp(late, TARGET).another());
    }

    private Book lookUp(Client client, int kernel) {
        return client.await(client.lookup(site.nameInShard(kernel), Book.class));
    }
}
