package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Span;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Surroundings;
import org.jspecify.annotations.Nullable;

/** A vat's own row. A client's session is a vat whose turns run outside the cluster. */
public final class Vat {
    /** Where an empty inbox starts, which leaves room for mail that must go first. */
    private static final long FIRST_MAIL = 1 << 20;

    public final long id;
    public final String name;
    public final String program;
    public final boolean isSession;

    public Span inbox = new Span();
    public Span notices = new Span();

    /** The notices before this index go before the next mail. Later ones wait for it, so they cannot starve it. */
    public long noticesFirst;

    /** The answers in its inbox, and their size. */
    long answers;

    public long answerBytes;

    public boolean isScheduled;
    public boolean isEnding;

    /** Made with its first step. */
    @Nullable
    TimerSeal timerSeal;

    /** Set by a step that ends its slice with {@link Wait#HEAP}. It is not stored. */
    public boolean isShortOfHeap;

    /** Whether its last turn must wait until its rows have been counted, since an estimate would refuse that turn. It is not stored. */
    public boolean awaitsWeighing;

    /** Whether its last turn must wait for its {@linkplain VatThrottle ration}. It is not stored. */
    boolean isTurnDeferred;

    /** What its last turn must {@linkplain HeapWaits claim} before it can take effect. It is not stored. */
    public long awaitedHeapBytes;

    /** How many of its waiting calls are {@linkplain Scouting scouted}, as a power of two. It is not stored. */
    byte scoutedBits = Scouting.FIRST_BITS;

    /** Saves a search, and is not stored. */
    RunQueue.@Nullable Lane lane;

    /** How large it may be before {@link QuotaCheck} looks its quota up again. It is not stored. */
    long clearedBytes = Surroundings.LEAST_QUOTA_BYTES;

    TimeWaits.@Nullable Cover timeCover;

    @Nullable
    UncountedLinks links;

    @Nullable
    KeptCalls keptCalls;

    public Vat(long id, String name, String program, boolean isSession) {
        this.id = id;
        this.name = name;
        // Each turn finds its program by this name, which then needs no comparing.
        this.program = program.intern();
        this.isSession = isSession;
    }

    /** Starts its queues again if both are empty. So a vat that keeps up with its mail has the same row after every batch. Nothing may keep an index of either past this. */
    void rest() {
        if (inbox.isEmpty() && notices.isEmpty()) {
            inbox.restartAt(FIRST_MAIL);
            notices.restartAt(0);
            noticesFirst = 0;
            timeCover = null;
        }
    }

    /** See {@link Table#withUsualForms}. */
    int usualForm() {
        boolean isAtRest =
                !isScheduled && !isEnding && inbox.head() == FIRST_MAIL && inbox.isEmpty() && notices.tail() == 0;
        return !isAtRest ? Table.UNUSUAL : timerSeal == null ? 1 : 2;
    }

    void write(Encoder out) {
        out.name(id).text(name).text(program).flag(isSession);
        inbox.write(out);
        notices.write(out);
        out.number(noticesFirst)
                .number(answers)
                .number(answerBytes)
                .flag(isScheduled)
                .flag(isEnding);
        out.optional(timerSeal, TimerSeal::write);
    }

    public static Vat read(Decoder in) {
        Vat vat = new Vat(in.name(), in.text(), in.text(), in.flag());
        vat.inbox = Span.read(in);
        vat.notices = Span.read(in);
        vat.noticesFirst = in.number();
        vat.answers = in.number();
        vat.answerBytes = in.number();
        vat.isScheduled = in.flag();
        vat.isEnding = in.flag();
        vat.timerSeal = in.optional(TimerSeal::read);
        return vat;
    }
}
