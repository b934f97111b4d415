package dev.vatline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Migration;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The samples of docs/develop/upgrades.md, word for word. */
class UpgradeSamplesTest {
    interface Account extends Remote {
        Promise<Balance> limitTo(Balance next);
    }

    record Balance(BigDecimal amount) {
        record InCents(long cents) {}

        @Migration(from = 1)
        static Balance of(InCents old) {
            return new Balance(BigDecimal.valueOf(old.cents(), 2));
        }
    }

    static final class Ledger extends Durable<Void> implements Account {
        record Before(long limit) {}

        private Balance ceiling;

        @Migration(from = 1)
        void convert(Before old) {
            ceiling = new Balance(BigDecimal.valueOf(old.limit(), 2));
        }

        @Override
        public Promise<Balance> limitTo(Balance next) {
            ceiling = next;
            return Promise.of(ceiling);
        }
    }

    interface Netted extends Remote {
        Promise<Long> runs();
    }

    interface Netting {
        void net();
    }

    public static final class Books extends Durable<Netting> implements Netted, Netting {
        private long runs;

        public Books() {
            after(Duration.ofDays(1)).net();
        }

        record Nothing() {}

        @Migration(from = 1)
        void startNetting(Nothing old) {
            after(Duration.ofDays(1)).net();
        }

        @Override
        public void net() {
            runs++;
        }

        @Override
        public Promise<Long> runs() {
            return Promise.of(runs);
        }
    }

    /** The interface as a client that was built before the migration has it. */
    interface EarlierAccount extends Remote {
        Promise<Object> limitTo(Balance.InCents next);
    }

    @Test
    void anEarlierClientsRecordIsConverted() {
        Client client = World.plan().regions("east").start().client("east");
        Account account = client.create("ann", Account.class, Blueprint.of(Ledger.class));

        assertThat(client.await(Promise.of(account).as(EarlierAccount.class).limitTo(new Balance.InCents(1050))))
                .isEqualTo(Map.of("amount", new BigDecimal("10.50")));
    }
}
