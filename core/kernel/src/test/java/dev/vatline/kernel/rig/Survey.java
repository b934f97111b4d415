package dev.vatline.kernel.rig;

import dev.vatline.oracle.Story;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Runs more seeds than the tests do, and prints the smallest example of each way in which they fail.
 *
 * <p>{@code Survey FIRST COUNT [fine] [moves] [story]}: with {@code fine} in fine weather, with {@code moves} while vats move,
 * with {@code story} the whole history.
 */
public final class Survey {
    private static final Timer WATCHDOG = new Timer(true);

    private Survey() {}

    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        long count = Long.parseLong(arguments[1]);
        List<String> options = List.of(arguments);
        Map<String, List<Plan>> failures = LongStream.range(first, first + count)
                .parallel()
                .mapToObj(seed -> options.contains("fine") ? Plan.of(seed).inFineWeather() : Plan.of(seed))
                .map(plan -> options.contains("moves") ? plan.withMoves() : plan)
                .map(plan -> Map.entry(watched(plan).symptom(), plan))
                .filter(entry -> !entry.getKey().isEmpty())
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        failures.forEach((symptom, plans) -> System.out.println(
                plans.size() + " like seed " + plans.getFirst().seed() + ": " + symptom));
        failures.values().stream()
                .sorted(Comparator.comparingInt(plans -> -plans.size()))
                .limit(6)
                .forEach(plans -> {
                    RandomRun smallest = plans.stream()
                            .limit(4)
                            .parallel()
                            .map(plan -> RandomRun.of(plan).shrunk(Survey::watched))
                            .min(Comparator.comparingInt(run -> run.history().size()))
                            .orElseThrow();
                    System.out.printf(
                            "== %d seeds fail like this, shrunk to %d steps%n%s%n",
                            plans.size(), smallest.history().size(), smallest);
                    if (options.contains("story")) {
                        System.out.println(Story.tell(smallest.history()));
                    }
                });
        System.out.printf(
                "%d of %d seeds fail%n",
                failures.values().stream().mapToInt(List::size).sum(), count);
    }

    /** A kernel that spins never returns to the simulated clock, so only a real one can notice. */
    private static RandomRun watched(Plan plan) {
        Thread runner = Thread.currentThread();
        TimerTask alarm = new TimerTask() {
            @Override
            public void run() {
                System.out.println("== a kernel spins in " + plan);
                Arrays.stream(runner.getStackTrace()).limit(16).forEach(System.out::println);
                Runtime.getRuntime().halt(1);
            }
        };
        WATCHDOG.schedule(alarm, 4000);
        RandomRun run = RandomRun.of(plan);
        alarm.cancel();
        return run;
    }
}
