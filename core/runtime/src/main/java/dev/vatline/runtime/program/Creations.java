package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.Construction;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.Shape;
import dev.vatline.values.ValueException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The orders for vats that one version's code can send. An order may wait for any time, as in a pause, and is then read by whichever
 * version runs. No stored schema lists constructors, so two versions' jars are compared.
 */
public record Creations(byte[] jar, LoadedProgram program) {
    /** The constructors that this version may call in a new vat, and whose arguments none of another's, of the same class, can read. */
    public List<String> unreadableBy(Creations other) {
        Jar ownJar = new Jar(jar);
        Mentions mentions = new Mentions(ownJar);
        CodeReach ownCode = new CodeReach(ownJar.programClasses());
        CodeReach otherCode = new CodeReach(new Jar(other.jar).programClasses());
        List<String> unreadable = new ArrayList<>();
        for (ObjectType type : program.durableTypes()) {
            for (ObjectType heir : other.program.durableTypes()) {
                if (heir.savedName().equals(type.savedName()) && mentions.makesVatsOf(type)) {
                    List<Schema> readers = constructorsOf(heir).stream()
                            .map(constructor -> schemaOf(otherCode, heir, constructor))
                            .toList();
                    for (RemoteMethod constructor : constructorsOf(type)) {
                        Schema sent = schemaOf(ownCode, type, constructor);
                        if (readers.stream()
                                .noneMatch(reader -> new Upgrade(sent, reader)
                                        .problems(false)
                                        .isEmpty())) {
                            unreadable.add(constructor.parameters().stream()
                                    .map(Shape::describe)
                                    .collect(Collectors.joining(", ", type.savedName() + "(", ")")));
                        }
                    }
                }
            }
        }
        return unreadable;
    }

    private static List<RemoteMethod> constructorsOf(ObjectType type) {
        try {
            return Construction.constructorsOf(type.type());
        } catch (ValueException _) {
            // No vat can be made of it.
            return List.of();
        }
    }

    private static Schema schemaOf(CodeReach code, ObjectType type, RemoteMethod constructor) {
        SchemaBuilder builder = new SchemaBuilder(code);
        builder.addConstructor(type.savedName() + "()", type, constructor.parameters());
        return new Schema(builder.parts(), Signatures.NONE, true);
    }
}
