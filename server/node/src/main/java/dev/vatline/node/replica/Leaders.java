package dev.vatline.node.replica;

import dev.vatline.kernel.Settings;
import dev.vatline.log.Leadership;
import dev.vatline.log.raft.Fitness;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.load.Backlogs;
import dev.vatline.node.map.KernelPasts;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.telemetry.Recorder;
import dev.vatline.node.warm.Warmer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;

/** Starts what runs on a replica that leads, and hears what it has to tell its node. It is called on any loop. */
public interface Leaders {

    KernelPasts pasts();

    Settings settings();

    Warmer warmer();

    /** Of this machine. */
    Fitness fitness();

    Backlogs backlogs();

    /** Tells the keepers now what is {@linkplain KernelPasts#report reported} to them. */
    void checkIn();

    /** Whether the node knows the time well enough to run a kernel. */
    boolean knowsTime();

    KernelDriver startKernel(int id, Leadership leadership, Loop loop, KernelDriver.Outlet outlet, Recorder recorder);

    MapLeader startMap(Leadership leadership);

    /** A replica has begun to serve. */
    void started(PeerMessage.Leader leader);

    /** A group's members are now the replicas of this seat, from this version of the metadata. */
    void settled(ReplicaSet seat, long metadataVersion);

    /** A kernel threw what it never should. */
    void threw(Throwable bug);
}
