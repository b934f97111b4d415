package dev.vatline.node.archive;

import dev.vatline.log.LogTail;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import java.util.List;

/** A replica's answers to an archiver. It refuses only where asking it again cannot help. */
public final class LogRequests {
    public static final AdminReply NO_REPLICA = new AdminReply.Unavailable("it has no replica that is running");

    static final AdminReply GONE =
            new AdminReply.Refused("its log no longer has the place that the archive has come to");

    private static final AdminReply BEHIND = new AdminReply.Unavailable("its replica is behind");
    private static final int PAGE_BYTES = 1 << 20;

    private LogRequests() {}

    /** The log is kept for the archiver only if the disk has room. */
    public static AdminReply answer(AdminRequest.ReadLog request, LogTail tail, boolean hasRoom) {
        if (hasRoom) {
            tail.hold(request.reader(), request.after());
        } else {
            tail.release(request.reader());
        }
        if (!request.wantsEntries()) {
            return new AdminReply.Done();
        }
        if (tail.isBehind(request.after())) {
            return BEHIND;
        }
        return tail.read(request.after(), PAGE_BYTES)
                .<AdminReply>map(AdminReply.Logged::new)
                .orElse(GONE);
    }

    public static AdminReply answer(AdminRequest.FindMark request, LogTail tail) {
        return tail.find(request.cut())
                .<AdminReply>map(place -> new AdminReply.Logged(new LogTail.Page(List.of(), place, true)))
                .orElse(BEHIND);
    }
}
