package dev.vatline.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Caller;
import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The samples of docs/develop/programming-model.md, word for word. */
class ModelSamplesTest {
    interface Approvals extends Remote {
        Promise<Boolean> approve();
    }

    static final class FourEyes extends Durable<Void> implements Approvals {
        private final Set<String> approvers = new TreeSet<>();

        @Override
        public Promise<Boolean> approve() {
            Caller caller = caller();
            if (!caller.isDirect()) {
                throw new Refusal("only a person can approve");
            }
            approvers.add(caller.holder());
            return Promise.of(approvers.size() >= 2);
        }
    }

    @Test
    void oneHolderWhoApprovesTwiceIsOneApprover() {
        World world = World.plan().regions("east").start();
        world.carryCallers();
        Client client = world.client("east");
        Approvals payment = client.create("payment", Approvals.class, Blueprint.of(FourEyes.class));

        assertThat(client.await(payment.approve())).isFalse();
        assertThat(client.await(payment.approve())).isFalse();
    }

    interface Account extends Remote {
        Promise<Long> deposit(long cents);

        Promise<Long> pay(Account to, long cents);
    }

    interface LedgerSteps {
        Promise<Long> settle(long cents, Promise<Long> deposited);
    }

    static final class Ledger extends Durable<LedgerSteps> implements Account, LedgerSteps {
        private long balance;

        @Override
        public Promise<Long> deposit(long cents) {
            balance = Math.addExact(balance, cents);
            return Promise.of(balance);
        }

        @Override
        public Promise<Long> pay(Account to, long cents) {
            if (cents <= 0 || cents > balance) throw new Refusal("cannot pay that");
            balance -= cents;
            Promise<Long> deposited = to.deposit(cents);
            return after(deposited).settle(cents, deposited);
        }

        @Override
        public Promise<Long> settle(long cents, Promise<Long> deposited) {
            if (deposited.succeeded()) return Promise.of(balance);
            Failure failure = deposited.failure().orElseThrow();
            if (failure.certainty() == Failure.Certainty.NOT_RUN) balance += cents;
            return Promise.failed(failure);
        }
    }

    interface Bank extends Remote {
        Account open(String owner);
    }

    static final class Branch extends Durable<Void> implements Bank {
        private final Clerk clearing;

        Branch(Clerk clearing) {
            this.clearing = clearing;
        }

        @Override
        public Account open(String owner) {
            Account account = new Ledger();
            clearing.follow(account);
            return account;
        }
    }

    interface Clerk extends Remote {
        void follow(Account other);

        Promise<List<Account>> following();

        Promise<Long> total(int days);

        void openBranch(Clerk clearing);
    }

    interface DeskSteps {
        void followed(Account other);

        Promise<Long> sum(Cursor cursor, long soFar);
    }

    static final class Desk extends Durable<DeskSteps> implements Clerk, DeskSteps {
        record Key(String owner, LocalDate day) {}

        private final Table<Key, Long> totals = table();
        private final Table<Account, Boolean> following = table();

        @Override
        public void follow(Account other) {
            after(other).followed(other);
        }

        @Override
        public void followed(Account other) {
            following.put(Promise.of(other).get(), true);
        }

        @Override
        public Promise<List<Account>> following() {
            return Promise.of(following.read(following.all(), 10).rows().stream()
                    .map(Table.Row::key)
                    .toList());
        }

        @Override
        public Promise<Long> total(int days) {
            for (int day = 0; day < days; day++) {
                totals.put(new Key("ann", LocalDate.ofEpochDay(day)), 1L);
                totals.put(new Key("anna", LocalDate.ofEpochDay(day)), 1000L);
            }
            return sum(totals.startingWith("ann"), 0);
        }

        @Override
        public Promise<Long> sum(Cursor cursor, long soFar) {
            Table.Page<Key, Long> page = totals.read(cursor, 1000);
            long sum = soFar + page.rows().stream().mapToLong(Table.Row::value).sum();
            return page.hasMore() ? later().sum(page.rest(), sum) : Promise.of(sum);
        }

        @Override
        public void openBranch(Clerk clearing) {
            Bank lisbon = directory()
                    .create(
                            "bank/lisbon",
                            Bank.class,
                            Blueprint.of(Branch.class, clearing).inRegion("eu"));
            lisbon.open("ann").deposit(500);
        }
    }

    interface Holds extends Remote {
        Promise<List<Long>> place(String account, long hold);
    }

    static final class HoldBook extends Durable<Void> implements Holds {
        private static final int LIMIT = 100;

        private final Table<String, List<Long>> holds = table();

        HoldBook(String account) {
            holds.put(account, new ArrayList<>());
        }

        @Override
        public Promise<List<Long>> place(String account, long hold) {
            if (holds.get(account).size() < LIMIT) {
                holds.update(account, all -> {
                    all.add(hold);
                    return lastTen(all);
                });
            }
            return Promise.of(holds.get(account));
        }

        private static List<Long> lastTen(List<Long> all) {
            return new ArrayList<>(all.subList(Math.max(0, all.size() - 10), all.size()));
        }
    }

    private final World world = World.plan().regions("eu", "us").start();
    private final Client client = world.client("us");
    private final Clerk clerk = client.create("desk", Clerk.class, Blueprint.of(Desk.class));

    @Test
    void aVatOpensABranchWhoseAccountsPayAndRefund() {
        clerk.openBranch(clerk);
        world.settle();
        Account ann = client.await(clerk.following()).getFirst();

        assertThatThrownBy(() -> client.await(ann.pay(client.lookup("nobody", Account.class), 50)))
                .hasMessageStartingWith("NoSuchVat");
        Account bob = client.lookup("bank/lisbon", Bank.class).open("bob");
        assertThat(client.await(ann.pay(bob, 200))).isEqualTo(300);
    }

    @Test
    void aPromiseAndItsObjectAreFollowedOnce() {
        Account ann = client.create("bank", Bank.class, Blueprint.of(Branch.class, clerk))
                .open("ann");
        clerk.follow(ann);
        world.settle();

        assertThat(client.await(clerk.following())).containsExactly(client.await(ann));
    }

    @Test
    void aRowThatTheTurnHasReadIsChangedByUpdate() {
        Holds holds = client.create("holds", Holds.class, Blueprint.of(HoldBook.class, "ann"));
        for (long hold = 1; hold < 12; hold++) {
            var _ = holds.place("ann", hold);
        }

        assertThat(client.await(holds.place("ann", 12)))
                .hasSize(10)
                .startsWith(3L)
                .endsWith(12L);
    }

    @Test
    void sumsOneOwnersRowsOverSeveralTurns() {
        assertThat(client.await(clerk.total(2500))).isEqualTo(2500);
    }
}
