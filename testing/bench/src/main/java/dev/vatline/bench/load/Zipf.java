package dev.vatline.bench.load;

/**
 * Ranks from zero, where rank k comes up in proportion to 1 / (k + 1)^0.99. A deployed vat can keep no table between turns,
 * so this draws by rejection-inversion (Hörmann and Derflinger), which is exact and needs none.
 */
public final class Zipf {
    private static final double EXPONENT = 0.99;
    private static final double LEAST_AREA = acceptedFrom(1);

    /** A point that is no further below its rank is always accepted. */
    private static final double SURE_DISTANCE = 2 - pointAt(acceptedFrom(2));

    private Zipf() {}

    public static int rank(int size, long random) {
        double range = area(size + 0.5) - LEAST_AREA;
        for (long draw = random; ; draw = Mix.of(draw, 0)) {
            double area = LEAST_AREA + Mix.unit(draw) * range;
            double point = pointAt(area);
            int nearest = Math.clamp(Math.round(point), 1, size);
            if (nearest - point <= SURE_DISTANCE || area >= acceptedFrom(nearest)) {
                return nearest - 1;
            }
        }
    }

    /** Of the area around a whole number, the part from here on equals its weight. */
    private static double acceptedFrom(int number) {
        return area(number + 0.5) - StrictMath.pow(number, -EXPONENT);
    }

    /** The integral of the weight. */
    private static double area(double point) {
        return StrictMath.pow(point, 1 - EXPONENT) / (1 - EXPONENT);
    }

    private static double pointAt(double area) {
        return StrictMath.pow(area * (1 - EXPONENT), 1 / (1 - EXPONENT));
    }
}
