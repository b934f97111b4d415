package dev.vatline.bench.chaos.load;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.chaos.load.Network.Branch;
import dev.vatline.bench.chaos.program.Account;
import dev.vatline.bench.chaos.program.Bank;
import dev.vatline.client.Client;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One client's settlement jobs. Everything here runs on the teller's own thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome goes into the diary.
final class Teller {
    private static final int CHAIN_HOPS = 10;
    private static final int MOST_HOME_BANKS = 24;
    private static final int LONGEST_WAIT_MILLIS = 5_000;

    /** A bank that this client holds, and one of its lasting accounts. */
    private record Home(Branch branch, Named<Bank> bank, Named<Account> account) {}

    private final Client client;
    private final String region;
    private final Network network;
    private final Diary diary;
    private final ChainTimes times;
    private final RandomGenerator random;
    private final ScheduledExecutorService thread;
    private final List<Home> homes = new ArrayList<>();
    private final Set<Ref> unanswered = new HashSet<>();

    Teller(
            Client client,
            Network network,
            Diary diary,
            ChainTimes times,
            RandomGenerator random,
            ScheduledExecutorService thread) {
        this.client = client;
        this.region = client.clusterMap().kernel(client.kernel()).region();
        this.network = network;
        this.diary = diary;
        this.times = times;
        this.random = random;
        this.thread = thread;
    }

    /** Gets the references that it keeps for the whole run. */
    void prepare() {
        List<Branch> branches = network.branches();
        int first = random.nextInt(branches.size());
        List<Home> asked = new ArrayList<>();
        for (int index = 0; index < Math.min(branches.size(), MOST_HOME_BANKS); index++) {
            Branch branch = branches.get((first + index) % branches.size());
            var bank = new Named<>(client.lookup(network.vatOf(branch), Bank.class), Names.parse(branch.name()));
            String account = branch.account(random.nextInt(Network.LASTING_ACCOUNTS));
            Account found = find(bank, account).value();
            asked.add(new Home(branch, bank, new Named<>(found, Names.parse(account))));
        }
        for (Home home : asked) {
            homes.add(new Home(home.branch, settled(home.bank), settled(home.account)));
        }
    }

    void runJob(long scheduledNanos) {
        int draw = random.nextInt(100);
        if (draw < 45) {
            chain(scheduledNanos);
        } else if (draw < 65) {
            payIntoNewAccount();
        } else if (draw < 85) {
            sendAcrossResolution();
        } else if (draw < 95) {
            payBeforeOpening();
        } else {
            sendBehindFailure();
        }
    }

    Set<Ref> unanswered() {
        return Set.copyOf(unanswered);
    }

    /** Ten banks refer the caller onward, and money is paid in at the last. Half of the chains go as one request. */
    private void chain(long scheduledNanos) {
        Home home = anyHome();
        List<Branch> path = new ArrayList<>(List.of(home.branch));
        while (path.size() < CHAIN_HOPS) {
            path.add(neighbourOf(path.getLast()));
        }
        long cents = anyCents();
        List<Ref> last = new ArrayList<>();
        Supplier<Promise<Long>> calls = () -> {
            Named<Bank> bank = home.bank;
            for (Branch next : path.subList(1, CHAIN_HOPS)) {
                bank = via(bank, next);
            }
            Named<Promise<Long>> balance =
                    diary.send(anyAccount(bank, path.getLast()), (to, message) -> to.deposit(message, cents));
            last.add(balance.ref());
            return balance.value();
        };
        Promise<Long> balance = random.nextBoolean() ? client.together(calls) : calls.get();
        diary.add(new Event.Minted(cents));
        ChainTimes.Chain chain = times.started(scheduledNanos, region, path);
        expect(new Named<>(balance, last.getFirst())).whenComplete((_, _) -> times.ended(chain, System.nanoTime()));
    }

    /** The payer's deposit must follow the client's own, though it takes another way to an account that is not open. */
    private void payIntoNewAccount() {
        Home home = anyHome();
        Named<Account> account = open(via(home.bank, neighbourOf(home.branch)), newAccountName());
        deposit(account);
        pay(anyHome().account, account);
        pay(account, anyHome().account);
    }

    /** The later deposits take the direct way while earlier ones are still being forwarded. */
    private void sendAcrossResolution() {
        Home home = anyHome();
        Branch next = neighbourOf(home.branch);
        Named<Account> account = anyAccount(via(home.bank, next), next);
        deposit(account);
        thread.schedule(() -> deposit(account), random.nextInt(100), TimeUnit.MILLISECONDS);
        unanswered.add(account.ref());
        client.future(account.value())
                .whenCompleteAsync(
                        (_, _) -> {
                            deposit(account);
                            pay(anyHome().account, account);
                            unanswered.remove(account.ref());
                        },
                        thread);
    }

    /** Calls wait behind a promise for seconds, and so across faults. */
    private void payBeforeOpening() {
        Home home = anyHome();
        String name = newAccountName();
        Named<Account> account = diary.send(home.bank, (to, message) -> to.whenOpened(message, name));
        deposit(account);
        deposit(account);
        pay(anyHome().account, account);
        thread.schedule(
                () -> {
                    deposit(open(home.bank, name));
                    deposit(account);
                },
                random.nextInt(LONGEST_WAIT_MILLIS),
                TimeUnit.MILLISECONDS);
    }

    private void sendBehindFailure() {
        Home home = anyHome();
        Named<Bank> bank = via(home.bank, neighbourOf(home.branch));
        diary.add(new Event.WillThrow(diary.nextMessage(), diary.nextMessage()));
        Named<Account> refused = diary.send(bank, Bank::refuse);
        long cents = anyCents();
        expect(diary.send(refused, (to, message) -> to.deposit(message, cents)));
    }

    private Named<Bank> via(Named<Bank> bank, Branch next) {
        return diary.send(bank, (to, message) -> to.via(message, next.name()));
    }

    private Named<Account> open(Named<Bank> bank, String name) {
        return diary.send(bank, (to, message) -> to.open(message, name));
    }

    private Named<Account> find(Named<Bank> bank, String name) {
        return diary.send(bank, (to, message) -> to.find(message, name));
    }

    private Named<Account> anyAccount(Named<Bank> bank, Branch branch) {
        return find(bank, branch.account(random.nextInt(Network.LASTING_ACCOUNTS)));
    }

    private void deposit(Named<Account> account) {
        long cents = anyCents();
        diary.add(new Event.Minted(cents));
        expect(diary.send(account, (to, message) -> to.deposit(message, cents)));
    }

    private void pay(Named<Account> payer, Named<Account> payee) {
        long cents = anyCents();
        expect(diary.send(
                payer, (to, message) -> to.pay(message, payee.ref().name(), payee.value(), cents), payee.ref()));
    }

    private CompletableFuture<Long> expect(Named<Promise<Long>> result) {
        unanswered.add(result.ref());
        CompletableFuture<Long> answer = client.future(result.value());
        answer.whenCompleteAsync(
                (cents, failure) -> {
                    unanswered.remove(result.ref());
                    diary.told(result.ref(), cents, failure);
                },
                thread);
        return answer;
    }

    private <R extends Remote> Named<R> settled(Named<R> promised) {
        return new Named<>(client.await(promised.value(), Network.PATIENCE), promised.ref());
    }

    private Home anyHome() {
        return homes.get(random.nextInt(homes.size()));
    }

    private Branch neighbourOf(Branch branch) {
        return network.branches()
                .get(branch.neighbours().get(random.nextInt(branch.neighbours().size())));
    }

    private String newAccountName() {
        return "new-" + diary.nextMessage();
    }

    private long anyCents() {
        return random.nextLong(1, 1_000_000);
    }
}
