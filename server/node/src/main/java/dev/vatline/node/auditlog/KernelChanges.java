package dev.vatline.node.auditlog;

import dev.vatline.base.Names;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.values.directory.AuditRetention;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Makes an operator's changes in a kernel, and adds those that took effect to the audit log. */
public record KernelChanges(Kernel kernel, String who) {
    private static final String BREAK = "break";

    /** Failures and parked turns that are alike share an entry. */
    private record Kind(String vat, String type) {}

    /** Says how many of the parked turns and failures were there to be dealt with. A repeat gets the first count, even if the log is full by then. */
    public AdminReply decide(AdminRequest.Decide request) {
        String action = actionOf(request);
        boolean hasRoom = AuditLog.hasRoom(kernel, request.kernel(), who, action);
        int count = kernel.decideOnce(request.decision(), () -> hasRoom ? carryOut(request) : 0);
        return hasRoom || count > 0
                ? new AdminReply.Decided(count)
                : new AdminReply.Refused(AuditRetention.fullness(action));
    }

    private static String actionOf(AdminRequest.Decide request) {
        return request.action().name().toLowerCase(Locale.ROOT);
    }

    private int carryOut(AdminRequest.Decide request) {
        Map<Kind, List<String>> decided = new LinkedHashMap<>();
        for (long id : request.ids()) {
            Kind kind = kindOf(id);
            boolean isDone = switch (request.action()) {
                case RETRY -> kernel.retry(id);
                case DISMISS -> kernel.dismiss(id);
                case FAIL -> kernel.fail(id, request.reason());
            };
            if (isDone) {
                decided.computeIfAbsent(kind, _ -> new ArrayList<>()).add(Incident.show(id));
            }
        }
        String action = actionOf(request);
        String reason = request.reason().isEmpty() ? "" : ": " + request.reason();
        decided.forEach(
                (kind, ids) -> kernel.audit(who, action, kind.vat, kind.type + " " + String.join(" ", ids) + reason));
        return decided.values().stream().mapToInt(List::size).sum();
    }

    public AdminReply breakPromise(AdminRequest.Break request) {
        Breakage order = request.order();
        boolean hasRoom = AuditLog.hasRoom(kernel, request.kernel(), who, BREAK);
        boolean isBroken = hasRoom && kernel.breakPromise(order);
        if (isBroken) {
            kernel.audit(who, BREAK, Names.show(order.name()), order.reason());
        }
        if (isBroken || kernel.hasJustBroken(order)) {
            return new AdminReply.Done();
        }
        return new AdminReply.Refused(
                hasRoom ? "it has settled or moved on since it was looked at" : AuditRetention.fullness(BREAK));
    }

    /** Only renewals are an operator's choice. The other repairs follow from an abandonment, which has its own entry. */
    public boolean repair(AdminRequest.MakeRepairs order) {
        long renewals = order.batch().repairs().stream()
                .filter(repair -> repair instanceof Repair.Renew renew && !Names.isSystemVat(renew.holder()))
                .count();
        boolean isRepaired = kernel.repair(order.batch());
        if (isRepaired && renewals > 0) {
            kernel.audit(who, "renew", "kernel " + order.kernel(), Words.count(renewals, "stranded reference"));
        }
        return isRepaired;
    }

    private Kind kindOf(long id) {
        Query rows = Query.of(Range.row(Space.FAILURES, 0, id), Range.row(Space.PARKED_TURNS, 0, id));
        return switch (kernel.examine(rows).facts().stream().findFirst().orElse(null)) {
            case Fact.Failed failed ->
                new Kind(failed.failure().vatName(), failed.failure().failure().type());
            case Fact.Parked parked ->
                new Kind(parked.turn().vatName(), parked.turn().failure().type());
            case null, default -> new Kind("", "");
        };
    }
}
