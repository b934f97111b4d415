package dev.vatline.node.backup;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Rescuer;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.migration.OldBackupKernel;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Gives surviving kernels some vats of a {@link StoppedCopy}, for a {@link Salvage}. Nothing says which vats ran in the lost
 * commits, so an operator names those that did not. It blocks.
 */
public final class VatRescue implements AutoCloseable {
    public final int kernel;

    private final OldBackupKernel copy;
    private final Rescuer rescuer;
    private final Map<String, String> versions;
    private final List<Vat> vats;

    /** @throws BackupException if the folder has no such copy of this cluster's, or one of the vats cannot be had from it */
    public VatRescue(Path folder, List<String> names, Charter charter) {
        Restore backup = Restore.openToList(folder);
        if (charter.clusterVersion() < Versions.SECOND) {
            throw new BackupException("vats can be rescued only from cluster version " + Versions.SECOND + " on");
        }
        if (!Restore.isStoppedCopy(folder) || backup.manifest().charter().fingerprint() != charter.fingerprint()) {
            throw new BackupException(folder + " was not made from this cluster by `vatline backup --stopped-kernel`");
        }
        kernel = backup.allKernels().stream()
                .filter(each -> !backup.manifest().kernels().get(each).equals(KernelFile.NONE))
                .findFirst()
                .orElseThrow(() -> new BackupException(folder + " has no rows"));
        copy = new OldBackupKernel(kernel, backup.manifest().charter());
        try {
            backup.read(kernel, copy::add, _ -> {});
            copy.migrate();
            versions = copy.installed();
            rescuer = copy.rescuer();
            vats = names.stream().distinct().map(this::find).toList();
        } catch (RuntimeException e) {
            copy.close();
            throw e;
        }
    }

    @Override
    public void close() {
        copy.close();
    }

    /**
     * Returns a note on each vat.
     *
     * @param survey one that none of its repairs has followed
     * @param send has a kernel take one step
     */
    List<String> run(ClusterMap map, Survey.Findings survey, BiFunction<Integer, Repair, AdminReply> send) {
        List<String> notes = new ArrayList<>();
        for (Vat vat : vats) {
            if (survey.movedVats().contains(vat.id)) {
                notes.add(vat.name + " is in a surviving kernel already");
            } else if (survey.untouched().contains(kernel)) {
                notes.add(vat.name + " was rescued into kernel " + rescue(vat, map, send));
            } else {
                throw new BackupException(
                        "%s cannot be rescued, since the repairs for kernel %d have begun. Leave it out"
                                .formatted(vat.name, kernel));
            }
        }
        return notes;
    }

    private int rescue(Vat vat, ClusterMap map, BiFunction<Integer, Repair, AdminReply> send) {
        String version = versions.getOrDefault(vat.program, "");
        String region = map.kernel(kernel).region();
        List<Integer> targets = map.openKernels().stream()
                .sorted(Comparator.comparing(seat -> !seat.region().equals(region)))
                .map(Seat::kernel)
                .toList();
        for (int target : targets) {
            AdminReply reply = send.apply(target, rescuer.rows.offer(vat, version));
            if (!(reply instanceof AdminReply.Refused)) {
                expectDone(target, reply);
                rescuer.rows.send(vat, version, step -> expectDone(target, send.apply(target, step)));
                return target;
            }
        }
        throw new BackupException(
                "no kernel took %s. One must have the version of %s that it ran: make a vat of that program, or leave this one out"
                        .formatted(vat.name, vat.program));
    }

    private static void expectDone(int target, AdminReply reply) {
        Source.expect("kernel " + target, reply, AdminReply.Done.class);
    }

    private Vat find(String name) {
        Vat vat = rescuer.vats.get(name);
        if (vat == null) {
            throw new BackupException("the copy of kernel " + kernel + " has no vat named " + name);
        }
        rescuer.rows.obstacle(vat.id).ifPresent(why -> {
            throw new BackupException(name + " cannot be rescued, since " + why);
        });
        return vat;
    }
}
