package dev.vatline.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.examples.netting.Clearing;
import dev.vatline.examples.netting.ClearingHouse;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Account.Position;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The other tests take the programs from the class path. Deployed, they must also pass the isolation checks. */
class DeploymentTest {
    @Test
    void theProgramsAreAcceptedAndRunInIsolation() {
        World world = World.plan().start();
        Client client = world.client("east");
        world.deploy("examples", Path.of("target/classes"));

        Bank bank = client.create("bank", Bank.class, Blueprint.of(Branch.class).fromProgram("examples"));
        Account ann = bank.open("ann");
        ann.deposit(500);
        Promise<Long> left = ann.pay(bank.whenOpened("bob"), 200);
        bank.open("bob");
        assertThat(client.await(left)).isEqualTo(300);
        assertThatThrownBy(() -> client.await(ann.pay(bank.account("cleo"), 1))).hasMessageStartingWith("Refunded");
        assertThat(client.await(bank.audit())).isEqualTo(new Position(500, 0, 0));

        Clearing clearing = client.create(
                "clearing", Clearing.class, Blueprint.of(ClearingHouse.class).fromProgram("examples"));
        clearing.submit(Collections.nCopies(2000, new Clearing.Payment("ann", "bob", 1)));
        assertThat(client.await(clearing.net()).positions()).isEqualTo(Map.of("ann", -2000L, "bob", 2000L));
        Crashes.assertAtRest(world);
    }
}
