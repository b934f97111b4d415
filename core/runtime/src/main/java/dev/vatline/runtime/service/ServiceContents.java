package dev.vatline.runtime.service;

import dev.vatline.values.service.LaneName;
import dev.vatline.values.service.TimedCall;

/** Where a service's vat has its callers' calls, for one who reads a backup. All else in that vat is its own bookkeeping. */
public final class ServiceContents {
    private ServiceContents() {}

    /** Whether a call to an object of this class is a caller's own. */
    public static boolean isCallers(String className, String method) {
        return className.equals(Lane.class.getSimpleName())
                && !method.equals(Service.AnyMethod.BREAK)
                && !method.equals(Service.AnyMethod.JOIN_KIN)
                && !method.equals(LaneName.FLUSH)
                && !method.equals(Lane.RECEIVED)
                && !method.equals(TimedCall.METHOD);
    }

    /** Whether it has a caller's call packed among its arguments. */
    public static boolean carriesCallers(String className, String method) {
        return isQueue(className) ? method.startsWith("accept") : method.equals(TimedCall.METHOD);
    }

    /** Whether each row of this table has a caller's call packed in it. */
    public static boolean keepsCallers(String className, String table) {
        return isQueue(className) && table.equals("messages");
    }

    private static boolean isQueue(String className) {
        return className.equals(CallQueue.class.getSimpleName());
    }
}
