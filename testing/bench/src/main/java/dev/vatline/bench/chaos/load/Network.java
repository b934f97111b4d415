package dev.vatline.bench.chaos.load;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.chaos.program.Account;
import dev.vatline.bench.chaos.program.Bank;
import dev.vatline.bench.chaos.program.RecordingBank;
import dev.vatline.client.Client;
import dev.vatline.platform.wire.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The settlement network: two banks on each kernel, each with a few neighbours and a few accounts that last.
 *
 * @param vatPrefix keeps this run's vats apart from any others in the cluster
 */
record Network(String vatPrefix, List<Branch> branches) {
    static final int LASTING_ACCOUNTS = 3;
    static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int BANKS_PER_KERNEL = 2;
    private static final int MOST_NEIGHBOURS = 20;

    /** One bank, and the numbers of those that it can refer to. */
    record Branch(String name, int kernel, String region, List<Integer> neighbours) {
        String account(int index) {
            return name + ".a" + index;
        }
    }

    static Network over(ClusterMap map, String vatPrefix, RandomGenerator random) {
        int count = map.kernels().size() * BANKS_PER_KERNEL;
        List<Integer> numbers =
                new ArrayList<>(IntStream.range(0, count).boxed().toList());
        List<Branch> branches = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            ClusterMap.ReplicaSet seat = map.kernel(number / BANKS_PER_KERNEL);
            Collections.shuffle(numbers, random);
            List<Integer> neighbours = List.copyOf(numbers.subList(0, Math.min(count, MOST_NEIGHBOURS)));
            branches.add(new Branch("bank" + number, seat.kernel(), seat.region(), neighbours));
        }
        return new Network(vatPrefix, List.copyOf(branches));
    }

    String vatOf(Branch branch) {
        return vatPrefix + branch.name();
    }

    /** Creates the vats, connects them and opens the lasting accounts. */
    void build(Client client, Diary diary) {
        List<Bank> banks = branches.stream()
                .map(branch -> client.create(
                        vatOf(branch),
                        Bank.class,
                        BENCH.blueprint(RecordingBank.class, branch.name()).onKernel(branch.kernel())))
                .toList()
                .stream()
                .map(bank -> client.await(bank, PATIENCE))
                .toList();
        List<Promise<?>> done = new ArrayList<>();
        for (int number = 0; number < banks.size(); number++) {
            Branch branch = branches.get(number);
            Map<String, Bank> neighbours = new TreeMap<>();
            branch.neighbours()
                    .forEach(other -> neighbours.put(branches.get(other).name(), banks.get(other)));
            done.add(banks.get(number).connect(neighbours));
            var bank = new Named<>(banks.get(number), Names.parse(branch.name()));
            for (int index = 0; index < LASTING_ACCOUNTS; index++) {
                String name = branch.account(index);
                Named<Account> account = diary.send(bank, (to, message) -> to.open(message, name));
                done.add(Promise.of(account.value()));
            }
        }
        done.forEach(promise -> client.await(promise, PATIENCE));
    }

    void dismantle(Client client) {
        branches.stream()
                .map(branch -> client.end(vatOf(branch)))
                .toList()
                .forEach(ended -> client.await(ended, PATIENCE));
    }
}
