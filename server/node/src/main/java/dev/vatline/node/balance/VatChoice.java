package dev.vatline.node.balance;

import dev.vatline.kernel.VatLoad;
import dev.vatline.node.load.ShedOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** A vat that should leave its kernel, for which, and its share of the kernel's work. */
public record VatChoice(long vat, int to, double share) {
    /** A vat that has saved more than this takes long enough to copy that its neighbours notice. */
    private static final long LARGE_BYTES = 64 << 20;

    /**
     * Picks vats for an order, busier ones first so that few have to move, and large ones only if there is no other. The busiest stays, since it would be as busy
     * anywhere and its pause would hold up the most calls.
     *
     * @param vats all that have had work, busiest first
     * @param fixed those that are known not to move
     */
    public static List<VatChoice> of(
            ShedOrder order, List<VatLoad> vats, Set<Long> fixed, LongUnaryOperator savedBytes) {
        Set<Long> passedOver = new HashSet<>(fixed);
        List<VatChoice> choices;
        do {
            choices = pick(order, vats, passedOver);
        } while (passedOver.addAll(choices.stream()
                .map(VatChoice::vat)
                .filter(vat -> savedBytes.applyAsLong(vat) > LARGE_BYTES)
                .toList()));
        return choices.isEmpty() ? pick(order, vats, fixed) : choices;
    }

    private static List<VatChoice> pick(ShedOrder order, List<VatLoad> vats, Set<Long> fixed) {
        double thousandth = vats.stream().mapToLong(VatLoad::nanos).sum() / 1000.0;
        List<VatLoad> left = new ArrayList<>(vats.stream()
                .skip(1)
                .filter(vat -> vat.nanos() > 0 && !fixed.contains(vat.vat()))
                .toList());
        double unmet = thousandth
                * order.portions().stream().mapToInt(ShedOrder.Portion::wanted).sum();
        List<VatChoice> choices = new ArrayList<>();
        for (ShedOrder.Portion portion : order.portions()) {
            double room = Math.min(unmet, thousandth * portion.wanted());
            boolean isEmpty = true;
            List<VatLoad> passedOver = new ArrayList<>();
            for (VatLoad vat : left) {
                if (vat.nanos() <= room || (isEmpty && room > 0 && vat.nanos() <= thousandth * portion.most())) {
                    choices.add(new VatChoice(vat.vat(), portion.to(), vat.nanos() / thousandth / 1000));
                    room -= (double) vat.nanos();
                    unmet -= (double) vat.nanos();
                    isEmpty = false;
                } else {
                    passedOver.add(vat);
                }
            }
            left = passedOver;
        }
        return choices;
    }
}
