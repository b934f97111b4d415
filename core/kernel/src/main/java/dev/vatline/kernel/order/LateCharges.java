package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.flow.Window;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Charges a call's connection for the answers that come while the call waits. It passed a promise, and now keeps a value.
 *
 * <p>Such a call has a row in the kernel where it is. That kernel asks the source to count each answer, and adds it to what it
 * will credit only once the source says that it has. So no credit can overtake its debit, whichever way they go.
 */
final class LateCharges {
    private final Store store;
    private final Caps caps;
    private final Links links;

    /** A row's bytes have been counted, beside those of its call's own charge. */
    private final Table<Charge> tabs;

    LateCharges(Store store, Caps caps, Links links) {
        this.store = store;
        this.caps = caps;
        this.links = links;
        tabs = store.table(Space.TABS, Charge::write, Charge::read);
    }

    /** Takes in the charge of a call that has arrived, and returns its tab or {@link Names#NONE}. */
    long open(@Nullable Charge charge) {
        if (charge == null || charge.tab() == Names.NONE) {
            return Names.NONE;
        }
        if (tabs.peek(charge.tab(), 0) == null) {
            Charge row = tabs.add(charge.tab(), 0, charge.of(0).onTab(charge.tab(), 0));
            owe(row, charge.owedBytes());
        }
        return charge.tab();
    }

    /** Notes an answer for one of a call's tickets. */
    void add(long tab, long ticket, long answerBytes) {
        Charge row = tab == Names.NONE ? null : tabs.peek(tab, 0);
        if (row != null) {
            owe(row, Window.sample(answerBytes, caps.softBytes(), Names.serial(ticket)));
        }
    }

    /** The call may have gone meanwhile, or gone and come back. What it does not owe here is credited at once. */
    void hear(Frame.Debited debited) {
        Charge counted = debited.charge();
        Charge row = tabs.peek(counted.tab(), 0);
        long keptBytes = row == null ? 0 : Math.min(counted.bytes(), row.owedBytes());
        if (row != null) {
            tabs.put(row.tab(), 0, row.of(row.bytes() + keptBytes).onTab(row.tab(), row.owedBytes() - keptBytes));
        }
        credit(counted.of(counted.bytes() - keptBytes), false);
    }

    /** What a call carries to its next stop. Within this kernel, its row stays. Even an empty charge tells a host who has asked. */
    Context sendOn(Context context, Steps steps, long target, int kernel) {
        Charge charge = context.charge();
        if (charge == null) {
            return context;
        }
        if (charge.tab() == Names.NONE && steps.hasTickets()) {
            charge = charge.onTab(firstTicket(steps), 0);
        } else if (kernel != store.kernel()) {
            charge = close(charge);
            charge = steps.hasTickets() || charge.owedBytes() > 0 ? charge : charge.of(charge.bytes());
        }
        boolean isEmpty = charge.bytes() == 0 && charge.tab() == Names.NONE && !Names.isHost(target);
        return new Context(
                context.trace(),
                context.grant(),
                isEmpty ? null : charge,
                context.id(),
                context.requester(),
                context.sender(),
                context.stamp());
    }

    /** Gives a source back all that it has counted for a call. */
    void credit(Charge charge, boolean isBehind) {
        long bytes = close(charge).bytes();
        if (bytes > 0) {
            links.post(charge.kernel(), Fence.NONE, false).fill(new Frame.Credit(charge.of(bytes), isBehind));
        }
    }

    private Charge close(Charge charge) {
        Charge row = charge.tab() == Names.NONE ? null : tabs.remove(charge.tab(), 0);
        return row == null ? charge : charge.of(charge.bytes() + row.bytes()).onTab(row.tab(), row.owedBytes());
    }

    private void owe(Charge row, long bytes) {
        if (bytes > 0) {
            tabs.put(row.tab(), 0, row.onTab(row.tab(), row.owedBytes() + bytes));
            links.post(row.kernel(), Fence.NONE, false)
                    .fill(new Frame.Debit(row.of(bytes).onTab(row.tab(), 0), store.kernel()));
        }
    }

    /** No other call has this name. */
    private static long firstTicket(Steps steps) {
        for (Steps rest = steps; rest != null; rest = rest.rest()) {
            for (Copy copy : rest.first().copies()) {
                if (copy instanceof Copy.OfPromise promise) {
                    return promise.ticket();
                }
            }
        }
        return Names.NONE;
    }
}
