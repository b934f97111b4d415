package dev.vatline.simulator.consensus;

import static java.lang.constant.ConstantDescs.CD_long;

import dev.vatline.log.raft.Members;
import dev.vatline.oracle.Ablation;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/** Copies of the project with a fault that the first release had, to show that random runs would find it. */
public final class OldFaults {
    private OldFaults() {}

    public static Ablation commitsOnTwoOfFour() {
        MethodTypeDesc type = MethodTypeDesc.of(CD_long, describe(Members.class), describe(IntToLongFunction.class));
        return new Ablation(
                Members.class.getName(),
                "majorityIndex",
                code -> code.aload(0)
                        .aload(1)
                        .invokestatic(describe(OldFaults.class), "indexOnTwoOfFour", type)
                        .lreturn());
    }

    public static Ablation waitsForTheDead() {
        ClassDesc optional = describe(Optional.class);
        return new Ablation(
                "dev.vatline.log.MembershipChanger",
                "absentee",
                code -> code.invokestatic(optional, "empty", MethodTypeDesc.of(optional))
                        .areturn());
    }

    public static long indexOnTwoOfFour(Members members, IntToLongFunction reached) {
        int voters = members.voters().size();
        int quorum = voters == 4 ? 2 : members.majority();
        return members.voters().stream()
                .mapToLong(reached::applyAsLong)
                .sorted()
                .toArray()[voters - quorum];
    }

    private static ClassDesc describe(Class<?> type) {
        return ClassDesc.of(type.getName());
    }
}
