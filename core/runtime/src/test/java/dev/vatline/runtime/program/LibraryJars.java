package dev.vatline.runtime.program;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.directory.HostDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Small programs with real libraries in their jars. A library is given by one class from each of its jars. */
final class LibraryJars {
    static final List<Class<?>> GUAVA = List.of(
            com.google.common.base.Joiner.class,
            com.google.common.util.concurrent.internal.InternalFutureFailureAccess.class);
    static final List<Class<?>> LANG = List.of(org.apache.commons.lang3.StringUtils.class);
    static final List<Class<?>> MONEY = List.of(org.joda.money.Money.class, org.iban4j.Iban.class);
    static final List<Class<?>> JACKSON_2 = List.of(
            com.fasterxml.jackson.databind.ObjectMapper.class,
            com.fasterxml.jackson.core.JsonParser.class,
            com.fasterxml.jackson.annotation.JsonProperty.class);
    static final List<Class<?>> JACKSON_3 = List.of(
            tools.jackson.databind.ObjectMapper.class,
            tools.jackson.core.JsonParser.class,
            com.fasterxml.jackson.annotation.JsonProperty.class);
    static final List<Class<?>> GSON = List.of(com.google.gson.Gson.class);
    static final List<Class<?>> KOTLIN = List.of(kotlin.Unit.class);

    private LibraryJars() {}

    static Bench bench(LoadedProgram jar, String program) {
        return new Bench(delivery -> new TurnRunner(new TurnScope(delivery), jar.codeOf(program))
                .run(scope -> new HostDirectory(scope, 0, program)));
    }

    /** The body is on line 4 of the source. */
    static Map<String, byte[]> classes(String imports, String body, String members) {
        return new TreeMap<>(Jars.classes("""
                %s interface Job extends Remote { Promise<Object> run() throws Exception; %s }
                class App extends Durable<Void> implements Job { int count;
                  public Promise<Object> run() throws Exception { count++; Object result = null;
                    %s
                    return Promise.of(result); }
                  %s
                }
                """.formatted(
                        imports.replaceAll("\\S+", "import $0;"),
                        members.contains("other()") ? "Promise<String> other();" : "",
                        body,
                        members)));
    }

    static byte[] jar(List<Class<?>> libraries, String imports, String body, String members) {
        Map<String, byte[]> files = classes(imports, body, members);
        if (members.contains("Conversion")) {
            files.put(
                    "META-INF/services/dev.vatline.api.Conversion",
                    "app.App$Moneys\r\napp.App$Ibans # \n".getBytes(UTF_8));
        }
        return with(libraries, files);
    }

    /** A jar in which the nested class {@code Lib} is a library. */
    static byte[] withLibMovedOut(Map<String, byte[]> files) {
        Map<String, byte[]> library = new TreeMap<>(files);
        library.keySet().removeIf(name -> !name.contains("$Lib"));
        files.keySet().removeAll(library.keySet());
        files.put("META-INF/lib/lib.jar", Jars.zip(library));
        return Jars.zip(files);
    }

    static byte[] with(List<Class<?>> libraries, Map<String, byte[]> files) {
        libraries.forEach(type -> files.put("META-INF/lib/" + type.getName() + ".jar", jarOf(type)));
        return Jars.zip(files);
    }

    private static byte[] jarOf(Class<?> type) {
        try (var in = type.getProtectionDomain().getCodeSource().getLocation().openStream()) {
            return in.readAllBytes();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
