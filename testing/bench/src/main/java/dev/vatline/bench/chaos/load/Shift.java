package dev.vatline.bench.chaos.load;

import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Step;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A teller with its client and its thread. It starts jobs on a schedule that does not wait for their results. */
@SuppressWarnings("FutureReturnValueIgnored") // What a task throws goes into the diary.
final class Shift implements AutoCloseable {
    private final Client client;
    private final Diary diary;
    private final Teller teller;
    private final SplittableRandom random;
    private final ScheduledThreadPoolExecutor thread;
    private volatile boolean working;

    Shift(String name, ClientOptions options, Network network, ChainTimes times, SplittableRandom random) {
        this.random = random;
        diary = new Diary(name);
        thread = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory()) {
            @Override
            protected void afterExecute(Runnable task, Throwable ignored) {
                if (task instanceof Future<?> done && done.state() == Future.State.FAILED) {
                    diary.add(new Event.Complained("a job threw " + done.exceptionNow()));
                }
            }
        };
        client = Client.connect(options);
        teller = new Teller(client, network, diary, times, random.split(), thread);
    }

    void prepare() {
        ask(() -> {
            teller.prepare();
            return true;
        });
    }

    void start(double jobsPerSecond) {
        working = true;
        thread.execute(() -> scheduleAfter(System.nanoTime(), 1e9 / jobsPerSecond));
    }

    void stop() {
        working = false;
    }

    boolean isIdle() {
        return ask(() -> teller.unanswered().isEmpty() && thread.getQueue().isEmpty());
    }

    /** Its diary, ending with a complaint if any call has had no answer. */
    List<Step> steps() {
        return ask(() -> {
            Set<Ref> unanswered = teller.unanswered();
            if (!unanswered.isEmpty()) {
                diary.add(new Event.Complained(unanswered.size() + " results never came, such as "
                        + unanswered.stream().limit(5).toList()));
            }
            return List.copyOf(diary.steps());
        });
    }

    /** Ends the session in good order, so that the cluster lets go of all that it held. */
    void leave() {
        client.close();
    }

    @Override
    public void close() {
        client.abort();
        thread.shutdownNow();
    }

    private void scheduleAfter(long previousNanos, double meanGapNanos) {
        long dueNanos = previousNanos + Math.round(random.nextExponential() * meanGapNanos);
        Runnable job = () -> {
            if (working) {
                scheduleAfter(dueNanos, meanGapNanos);
                teller.runJob(dueNanos);
            }
        };
        thread.schedule(job, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private <T> T ask(Callable<T> question) {
        try {
            return thread.submit(question).get(Network.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException failure) {
            throw new IllegalStateException(failure.getCause());
        } catch (TimeoutException | InterruptedException stuck) {
            throw new IllegalStateException("a client is stuck, because its sends are not being saved", stuck);
        }
    }
}
