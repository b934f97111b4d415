package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Roles, allowed methods and expiry, each shown refusing. */
class LeastPrivilegeTest {
    private static final String SECRET = TokenKey.PREFIX + "secret";

    private final World world = World.plan().regions("east").start();
    private final Operator operator = new Operator(world, "east");
    private final Client admin = world.client("east");

    LeastPrivilegeTest() {
        admin.await(Traffic.create(admin, "tally", 0));
    }

    @ParameterizedTest
    @CsvSource({
        "OBSERVE, status list",
        "OPERATE, status placement list move",
        "DEPLOY, status list create deploy",
        "ADMINISTER, status placement token abandon list move create deploy trusted end"
    })
    void aRoleAllowsOnlyItsOwnWork(Role role, String allowed) {
        Client client = issue(new Grant("ann", List.of(role), Grant.ALL, Grant.ALL), Token.NEVER);
        Map<String, Object> outcomes = new LinkedHashMap<>();
        outcomes.put("status", ask(new AdminRequest.Status()));
        outcomes.put("placement", ask(new AdminRequest.Amend(new MetadataChange.Place(Placement.REGION))));
        outcomes.put("token", ask(new AdminRequest.Amend(new MetadataChange.Revoke("other"))));
        outcomes.put("abandon", ask(new AdminRequest.Amend(new MetadataChange.Abandon(List.of(0), ""))));
        outcomes.put("list", outcome(client, client.list("", "", 10)));
        outcomes.put("move", outcome(client, client.frontDesk().move(Move.to("tally", 1, Move.Authority.FORCED))));
        outcomes.put("create", outcome(client, Promise.of(Traffic.create(client, "new", 0))));
        outcomes.put("deploy", deploy(client, DeployOptions.NONE));
        outcomes.put("trusted", deploy(client, DeployOptions.NONE.trusted(true)));
        outcomes.put("end", outcome(client, client.end("tally")));

        outcomes.values().removeIf(outcome -> outcome.toString().contains("right to"));
        assertThat(String.join(" ", outcomes.keySet())).isEqualTo(allowed);
    }

    @Test
    void onlyListedMethodsRunUntilTheHolderIsWidened() {
        Client client = issue(new Grant("ann", List.of(), Grant.ALL, List.of("pa*")), Token.NEVER);
        Traffic.Tally tally = client.lookup("tally", Traffic.Tally.class);

        assertThatThrownBy(() -> client.await(tally.count(1))).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.type()).isEqualTo("NotAllowed");
            assertThat(failure.certainty()).isEqualTo(Failure.Certainty.NOT_RUN);
        });
        assertThat(client.await(tally.pass(tally, 1))).isEqualTo(1);

        operator.amend(new MetadataChange.Widen(new Grant("ann", List.of(), List.of(), List.of("count"))));
        world.run(Duration.ofSeconds(1));
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    @Test
    void aHoldersOtherTokenCannotHaveFewerMethodsOrRoles() {
        issue(new Grant("ann", List.of(Role.OPERATE), Grant.ALL, Grant.ALL), Token.NEVER);

        for (Grant fewer : List.of(
                new Grant("ann", List.of(Role.OBSERVE), Grant.ALL, Grant.ALL),
                new Grant("ann", List.of(Role.OPERATE), Grant.ALL, List.of("pay")))) {
            assertThat(operator.ask(new AdminRequest.Amend(
                            new MetadataChange.Issue(new Token("second", Tokens.digest("second"), fewer)))))
                    .asString()
                    .contains("one with more rights");
        }
    }

    @Test
    void aTokenExpiresWhileItsClientRunsAndCannotBeTheLastAdministrator() {
        Client client =
                issue(Grant.everything("ann"), world.now().plusSeconds(30).toEpochMilli());
        assertThat(client.await(client.lookup("tally", Traffic.Tally.class).count(1)))
                .isEqualTo(1);
        assertThat(ask(new AdminRequest.Amend(new MetadataChange.Revoke("admin"))))
                .asString()
                .contains("is the last token");

        world.run(Duration.ofSeconds(25));
        assertThat(client.ended()).isNotDone();
        world.run(Duration.ofSeconds(7));
        assertThat(client.ended()).isDone();
        assertThat(Probe.client(world, "east-1", SECRET).refusal().message()).isEqualTo("the token has expired");
    }

    private Client issue(Grant grant, long expiryMillis) {
        operator.amend(new MetadataChange.Issue(new Token("ann", Tokens.digest(SECRET), grant, expiryMillis)));
        return world.clientProcess("ann", "east", options -> options.withToken(SECRET))
                .client();
    }

    private AdminReply ask(AdminRequest request) {
        return Probe.client(world, "east-0", SECRET).ask(request);
    }

    private static String deploy(Client client, DeployOptions options) {
        return outcome(
                client,
                client.frontDesk().deployWith("app", new byte[1], FrontDesk.Intent.DEPLOY, Optional.empty(), options));
    }

    private static String outcome(Client client, Promise<?> result) {
        try {
            client.await(result);
            return "done";
        } catch (Failure failure) {
            return failure.message();
        }
    }
}
