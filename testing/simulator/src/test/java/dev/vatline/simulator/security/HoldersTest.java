package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A holder's tokens share its sessions and keys, so each has every right that the holder has had. */
class HoldersTest {
    private World world = World.plan().regions("east").start();

    @ParameterizedTest
    @CsvSource({
        "rates bank/*, ''",
        "bank/* bank/oslo rates, ''",
        "bank/*, more rights",
        "bank/o* rates, more rights",
        "bank/ rates, more rights",
        "bank* rates, fewer rights",
        "bank/* rates*, fewer rights"
    })
    void aSecondTokenNeedsTheSameRights(String names, String objection) {
        assertThat(issue("first", "bank/* rates")).isEmpty();

        assertThat(issue("second", names)).contains(objection).matches(text -> text.isEmpty() == objection.isEmpty());
    }

    @Test
    void rightsOutlastRevocationAndRestarts() {
        issue("first", "bank/*");
        amend(new MetadataChange.Revoke("first"));
        world.nodes().forEach(node -> node.restart());

        assertThat(issue("second", "bank/oslo")).contains("more rights", "bank/*");
        assertThat(issue("second", "*")).isEmpty();
    }

    @Test
    void aHolderWithOnlySomeMethodsGetsTheRightToDeployOnlyWithAllMethods() {
        amend(new MetadataChange.Issue(
                new Token("first", Tokens.digest("first"), new Grant("teller", List.of(), Grant.ALL, List.of("pay")))));
        var deploying = new MetadataChange.Widen(new Grant("teller", List.of(Role.DEPLOY), List.of(), List.of()));
        assertThat(amend(deploying)).contains("--methods '*'");

        amend(new MetadataChange.Widen(new Grant("teller", List.of(), List.of(), Grant.ALL)));
        assertThat(amend(deploying)).isEmpty();
    }

    @Test
    void aRunningClientGetsItsHoldersWiderRights() {
        issue("first", "rates");
        Client client = world.clientProcess("teller", "east", options -> options.withToken("first"))
                .client();
        assertThatThrownBy(() -> client.await(client.lookup("bank", Remote.class)))
                .hasMessageContaining("NotAllowed");

        assertThat(amend(new MetadataChange.Widen(grant("bank")))).isEmpty();
        world.run(Duration.ofSeconds(5));

        for (String name : List.of("bank", "rates")) {
            assertThatThrownBy(() -> client.await(client.lookup(name, Remote.class)))
                    .hasMessageContaining("NoSuchVat");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void noSequenceOfChangesLeavesATokenWithoutARightThatItsHolderHad(long seed) {
        var random = new Random(seed);
        List<String> patterns = List.of("a", "ab", "a*", "ab*", "b", "b*", "a b", "a* b", "a* b*");
        List<String> vats = List.of("a", "ab", "abc", "ac", "b", "bc");
        Set<String> reached = new HashSet<>();
        for (int step = 0; step < 60; step++) {
            String name = "token-" + random.nextInt(3);
            String names = patterns.get(random.nextInt(patterns.size()));
            switch (random.nextInt(10)) {
                case 0 -> amend(new MetadataChange.Widen(grant(names)));
                case 1, 2, 3 -> amend(new MetadataChange.Revoke(name));
                default -> issue(name, names);
            }
            world.run(Duration.ofMillis(100));
            List<Grant> grants = world.node("east-0").metadata().tokens().stream()
                    .filter(token -> token.isOf("teller"))
                    .map(Token::grant)
                    .toList();
            grants.forEach(grant -> vats.stream().filter(grant::mayLookUp).forEach(reached::add));
            assertThat(grants).allMatch(grant -> reached.stream().allMatch(grant::mayLookUp));
        }
        assertThat(reached).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "the map cannot tell when a holder's last session or key has gone",
            withExceptions = AssertionError.class)
    void aRevokedHolderIsForgottenOnceNothingOfItsCanBeLeft() {
        issue("first", "bank/*");
        amend(new MetadataChange.Revoke("first"));

        world.skip(Duration.ofDays(60));
        world.run(Duration.ofMinutes(1));

        assertThat(world.node("east-0").metadata().pastRights())
                .map(Grant::holder)
                .doesNotContain("teller");
    }

    private String issue(String name, String names) {
        return amend(new MetadataChange.Issue(new Token(name, Tokens.digest(name), grant(names))));
    }

    /** The objection, or nothing. */
    private String amend(MetadataChange amendment) {
        AdminReply reply = world.await(world.operator("east").ask(new AdminRequest.Amend(amendment)));
        assertThat(reply).isNotInstanceOf(AdminReply.Unavailable.class);
        return reply instanceof AdminReply.Refused refused ? refused.toString() : "";
    }

    private static Grant grant(String names) {
        return new Grant("teller", false, List.of(names.split(" ", -1)));
    }
}
