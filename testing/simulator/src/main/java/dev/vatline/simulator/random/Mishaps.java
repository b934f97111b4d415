package dev.vatline.simulator.random;

import dev.vatline.api.Table;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.simulator.InjectedError;
import dev.vatline.simulator.random.Performer.Item;
import dev.vatline.simulator.random.Performer.Parcel;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.AbstractList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Errors that strike inside what a turn asks of the runtime and the kernel. Those that the turn catches must change
 * nothing, so the oracle is told of none. How deep a stack gets differs from run to run, and decides nothing here.
 */
final class Mishaps {
    static final String FAILED_READ = "a turn's read failed";

    private static final int TURNS_PER_OVERFLOW = 100;
    private static final int TURNS_PER_ERROR = 20;
    private static final int TURNS_PER_FAILED_READ = 100;
    private static final List<String> READS = List.of("state", "row", "rows", "outcome");

    /** Each takes some milliseconds. */
    private static final int MOST_OVERFLOWS = 3;

    private static final List<Supplier<Error>> ERRORS =
            List.of(StackOverflowError::new, OutOfMemoryError::new, NoClassDefFoundError::new);

    private final SplittableRandom dice;
    private final BooleanSupplier areActive;
    private int overflows;

    Mishaps(long seed, BooleanSupplier areActive) {
        this.dice = new SplittableRandom(Long.reverse(seed));
        this.areActive = areActive;
    }

    /** Runs a turn, whose reads of the kernel sometimes throw. The kernel's memory is then suspect, so it must stop. */
    Turn run(Programs programs, Delivery delivery) {
        if (!strikes(TURNS_PER_FAILED_READ)) {
            return programs.run(delivery);
        }
        String read = READS.get(dice.nextInt(READS.size()));
        AtomicBoolean hasFailed = new AtomicBoolean();
        Turn turn = programs.run((Delivery) Proxy.newProxyInstance(
                Delivery.class.getClassLoader(), new Class<?>[] {Delivery.class}, (_, method, arguments) -> {
                    if (method.getName().equals(read)) {
                        hasFailed.set(true);
                        throw new InjectedError(FAILED_READ);
                    }
                    try {
                        return method.invoke(delivery, arguments);
                    } catch (InvocationTargetException wrapper) {
                        throw wrapper.getCause();
                    }
                }));
        if (hasFailed.get()) {
            throw new AssertionError("a kernel went on after an error in one of its reads");
        }
        return turn;
    }

    /**
     * @param blank makes a table that is not saved
     * @param writes each hands a value to the runtime: as a row or a message
     */
    void visit(Table<Integer, Parcel> rows, Supplier<Table<Integer, Parcel>> blank, List<Consumer<Parcel>> writes) {
        if (strikes(TURNS_PER_OVERFLOW) && overflows++ < MOST_OVERFLOWS) {
            Runnable read = dice.nextBoolean() ? () -> rows.read(rows.all(), 1) : () -> rows.containsKey(0);
            // No class may be first needed at the end of the stack. A scan that reached the kernel would leave it less
            // to do.
            var _ = blank.get().read(rows.all(), 1);
            var _ = rows.containsKey(0);
            survive(() -> overflow(read));
        }
        if (strikes(TURNS_PER_ERROR)) {
            Parcel poisoned = new Parcel("", throwing(ERRORS.get(dice.nextInt(ERRORS.size()))));
            Consumer<Parcel> write = writes.get(dice.nextInt(writes.size()));
            survive(() -> write.accept(poisoned));
        }
    }

    private boolean strikes(int oneIn) {
        return areActive.getAsBoolean() && dice.nextInt(oneIn) == 0;
    }

    /** Tries the read at each depth on the way back, until it no longer overflows. */
    @SuppressWarnings("InfiniteRecursion")
    private static void overflow(Runnable read) {
        try {
            overflow(read);
        } catch (StackOverflowError _) {
            read.run();
        }
    }

    private static List<Item> throwing(Supplier<Error> error) {
        return new AbstractList<>() {
            @Override
            public Item get(int index) {
                throw error.get();
            }

            @Override
            public int size() {
                return 1;
            }
        };
    }

    private static void survive(Runnable operation) {
        try {
            operation.run();
        } catch (AssertionError found) {
            throw found;
        } catch (Error _) {
            // As a careless program would.
        }
    }
}
