package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.versioned.Teller;
import dev.vatline.simulator.versioned.TellerJars;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.RoundRequest;
import dev.vatline.values.directory.TrialRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrialsAndRoundsTest {
    private final Site site = Site.small();
    private final Client client = site.client;

    /** The program's shard is lost before, in or after either round. */
    @ParameterizedTest
    @ValueSource(ints = {20, 100, 140, 180, 220, 300, 2000})
    void aTrialThatLosesItsShardEndsEverywhereAndCanBeRepeated(int lostMillis) {
        String program = site.nameInShard(2);
        List<Teller> tellers = deploy(program, 0, 1);
        var _ = only(program);
        site.world.run(Duration.ofMillis(lostMillis));
        site.freeze("south", "west");
        site.world.run(Duration.ofSeconds(1));
        boolean hasBegun = versions(tellers).contains(2);

        List<String> notes = site.abandonTheSouth().notes();

        assertThat(versions(tellers)).containsOnly(1);
        assertThat(notes.toString()).contains(hasBegun ? "only some vats of " + program + " has ended" : "");
        client.await(only(program));
        assertThat(versions(tellers)).containsOnly(2);
    }

    @Test
    void aRoundNamesTheVatThatWasLostWithItsCallAndCallsTheOthersOnce() {
        List<Teller> tellers = deploy(site.nameInShard(0), 0, 2, 1);
        String round = site.nameInShard(1);
        client.await(client.frontDesk().openRound(Rounds.calling(client, round, "a*", "mark", "once")));
        client.await(client.frontDesk().advanceRound(round, 2));

        site.abandonTheSouth();

        client.await(client.frontDesk().advanceRound(round, 10));
        site.world.settle();
        RoundProgress progress = client.await(client.frontDesk().advanceRound(round, 10));
        assertThat(progress.isFinished()).isTrue();
        assertThat(client.await(client.frontDesk().stragglers(round, "")))
                .map(RoundProgress.Straggler::vat)
                .containsExactly("a1");
        assertThat(client.await(tellers.getFirst().marks())).containsExactly("once");
        assertThat(client.await(tellers.getLast().marks())).containsExactly("once");
    }

    @Test
    void aRoundThatWasLostDoesNotStartAgain() {
        deploy(site.nameInShard(0), 0, 1);
        String round = site.nameInShard(2);
        RoundRequest request = Rounds.calling(client, round, "a*", "mark", "once");
        client.await(client.frontDesk().openRound(request));
        client.await(client.frontDesk().advanceRound(round, 1));

        site.abandonTheSouth();

        assertThat(site.failureOf(client.frontDesk().openRound(request))).isEqualTo("RoundLost");
        client.await(client.frontDesk().forgetLostKeys());
        assertThat(site.failureOf(client.frontDesk().openRound(request))).isEqualTo("RoundLost");
    }

    @Test
    void aNewRoundCanBeginAtOnceInALostShard() {
        List<Teller> tellers = deploy(site.nameInShard(0), 0, 1);
        String round = site.nameInShard(2);
        site.abandonTheSouth();

        RoundRequest request = Rounds.calling(client, round, "a*", "mark", "once");
        List.of(client.frontDesk().openRound(request), client.frontDesk().openRound(request))
                .forEach(client::await);
        client.await(client.frontDesk().advanceRound(round, 10));
        site.world.settle();

        assertThat(tellers)
                .allSatisfy(it -> assertThat(client.await(it.marks())).containsExactly("once"));
    }

    private List<Teller> deploy(String program, Integer... kernels) {
        client.await(client.frontDesk().deploy(program, TellerJars.of(1), Intent.DEPLOY, Optional.empty()));
        return List.of(kernels).stream()
                .map(kernel -> client.await(client.create(
                        "a" + List.of(kernels).indexOf(kernel),
                        Teller.class,
                        TellerJars.TELLER.fromProgram(program).onKernel(kernel))))
                .toList();
    }

    private Promise<ProgramInfo> only(String program) {
        var request = new TrialRequest(List.of("a*"), Intent.UPGRADE, DeployOptions.NONE, false);
        return client.frontDesk().upgradeOnly(program, TellerJars.of(2), request);
    }

    private List<Integer> versions(List<Teller> tellers) {
        return tellers.stream()
                .map(teller -> client.await(teller.visit()).version())
                .toList();
    }
}
