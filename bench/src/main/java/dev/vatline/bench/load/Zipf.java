package dev.vatline.bench.load;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Ranks from zero, where rank k comes up in proportion to 1 / (k + 1)^0.99. */
public final class Zipf {
    private static final double EXPONENT = 0.99;
    private static final Map<Integer, Zipf> BY_SIZE = new ConcurrentHashMap<>();

    private final double[] cumulative;

    private Zipf(int size) {
        cumulative = new double[size];
        double sum = 0;
        for (int rank = 0; rank < size; rank++) {
            sum += StrictMath.pow(rank + 1.0, -EXPONENT);
            cumulative[rank] = sum;
        }
    }

    public static Zipf over(int size) {
        Zipf known = BY_SIZE.get(size);
        return known == null ? BY_SIZE.computeIfAbsent(size, Zipf::new) : known;
    }

    public int rank(long random) {
        int found = Arrays.binarySearch(cumulative, Mix.unit(random) * cumulative[cumulative.length - 1]);
        return found < 0 ? -found - 1 : found;
    }
}
