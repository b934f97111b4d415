package dev.vatline.api;

import java.util.List;

/**
 * The cluster's named vats. A name stands for the vat's first object. Every result can be called at once: the calls
 * travel behind the request, with no round trip.
 */
public interface Directory {
    /** One named vat. Its program is empty if it runs from a test's class path, or waits to be adopted. */
    record Entry(String name, String program, String className, int kernel, String region) {}

    /** Fails with {@code NoSuchVat} if the name is free, once any creation of it that was sent earlier has had its turn. */
    <T extends Remote> T lookup(String name, Class<T> type);

    /**
     * A reference to a service: workers or an HTTP address outside the cluster. Calls in one lane, such as an account's, run one
     * at a time, and different lanes run side by side. A {@link #lookup} of a service gives the lane {@code ""}.
     *
     * <p>A vat or a client gets the same reference for as long as it holds it or has calls on their way to the service. So its
     * calls in one lane run in the order sent. Once a call has found the lane broken, the result is broken too
     * until {@link #renewService}, whatever the caller has kept.
     */
    <T extends Remote> T service(String name, Class<T> type, String lane);

    /**
     * A new reference for a lane, which {@link #service} gives from now on. Use it once the earlier one has broken, as after
     * {@code ServiceFull}, and later calls may run without the ones that failed. Until it has settled,
     * its calls have no order with the earlier ones.
     */
    <T extends Remote> T renewService(String name, Class<T> type, String lane);

    /** Fails with {@code VatExists} if the name is taken. If the constructor throws, the name stays free. */
    <T extends Remote> T create(String name, Class<T> type, Blueprint blueprint);

    /** Looks the name up, and creates the vat if there is none. */
    <T extends Remote> T getOrCreate(String name, Class<T> type, Blueprint blueprint);

    /**
     * Up to {@code limit} vats (at most 1,000) in order, whose names start with a prefix and come after a name. In the rare
     * case that it could show the effect of a later call, it fails with {@code ListOvertaken}: ask again.
     */
    Promise<List<Entry>> list(String prefix, String after, int limit);

    /**
     * Ends a vat: its state is discarded, references to its objects break, and its name becomes free. From cluster
     * version 7, it fails with {@code EndOvertaken} if it finds a vat whose creation it has led to through the cluster, or that was
     * ordered three seconds or more after it by their kernels' times, or four after a client's call. It can end any other vat
     * that has the name when it arrives. While kernels' times differ, it can also fail so for an older vat.
     */
    Promise<Void> end(String name);
}
