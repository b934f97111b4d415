package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.backup.Restore;
import dev.vatline.simulator.World;
import java.nio.file.Path;

/** Takes backups of a world. */
public final class Backups {
    private Backups() {}

    public static Restore take(World world, Path folder) {
        return take(world, world.operator("east"), folder, (_, _, _) -> {});
    }

    static Restore take(World world, AdminClient operator, Path folder, Backup.Progress progress) {
        Manifest manifest =
                Backup.take(operator, world::await, folder, world.random().nextLong(), world.now(), progress);
        Restore restore = Restore.open(folder);
        assertThat(restore.manifest()).isEqualTo(manifest);
        return restore;
    }
}
