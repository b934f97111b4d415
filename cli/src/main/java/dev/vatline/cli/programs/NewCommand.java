package dev.vatline.cli.programs;

import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes a Maven project that carries this installation's jars, so it needs no repository to have them. */
@Command(name = "new", description = "Make a Maven project with a vat, a client and a test.")
public final class NewCommand implements Callable<Integer> {
    private static final List<String> SOURCES = List.of("Bank", "Account", "Branch", "Ledger", "LedgerSteps", "Main");

    /** What only a node or this command uses. */
    private static final Pattern LEFT_OUT = Pattern.compile(
            "(rocksdbjni|picocli|bc[a-z]+-jdk|HdrHistogram|vatline-(cli|bench|cluster|examples|oracle)-).*");

    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder. Its name becomes the program's.")
    private Path folder = Path.of("");

    @Option(names = "--package", paramLabel = "NAME", description = "The Java package.")
    private String javaPackage = "app";

    @Override
    public Integer call() throws IOException, URISyntaxException {
        String name = String.valueOf(folder.toAbsolutePath().normalize().getFileName());
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9_-]*")) {
            throw new IllegalArgumentException(
                    "the folder's name becomes the project's, so use only letters, digits, - and _");
        }
        if (!SourceVersion.isName(javaPackage)) {
            throw new IllegalArgumentException(javaPackage + " is not a Java package's name");
        }
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            if (files.findAny().isPresent()) {
                throw new IllegalArgumentException(folder + " is not empty");
            }
        }
        copyJars(Files.createDirectory(folder.resolve("lib")));
        String sources = "/java/" + javaPackage.replace('.', '/') + "/";
        for (String source : SOURCES) {
            write(source + ".java", "src/main" + sources + source + ".java", name);
        }
        write("BankTest.java", "src/test" + sources + "BankTest.java", name);
        write("simplelogger.properties", "src/test/resources/simplelogger.properties", name);
        write("pom.xml", "pom.xml", name);
        write("README.md", "README.md", name);
        Files.writeString(folder.resolve(".gitignore"), "target/\n");
        // The folder marks the project's root, which the pom names to find lib.
        Files.createFile(Files.createDirectory(folder.resolve(".mvn")).resolve("jvm.config"));
        System.out.println("Made " + folder + ". Its README.md says how to build, test and deploy it.");
        return 0;
    }

    /** The pom names a few jars, and {@code vatline.jar} lists the rest in its manifest. */
    private static void copyJars(Path lib) throws IOException, URISyntaxException {
        Path installed = Path.of(NewCommand.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        StringJoiner classPath = new StringJoiner(" ");
        try (Stream<Path> jars = Files.list(installed.resolve("..").normalize())) {
            for (Path jar : jars.sorted().toList()) {
                String file = jar.getFileName().toString();
                if (file.endsWith(".jar") && !LEFT_OUT.matcher(file).matches()) {
                    String copy = file.replaceFirst("^(vatline-[a-z]+)-.*", "$1.jar");
                    Files.copy(jar, lib.resolve(copy));
                    classPath.add(copy);
                }
            }
        }
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath.toString());
        new JarOutputStream(Files.newOutputStream(lib.resolve("vatline.jar")), manifest).close();
    }

    private void write(String template, String file, String name) throws IOException {
        try (InputStream in =
                Objects.requireNonNull(NewCommand.class.getResourceAsStream("template/" + template + ".txt"))) {
            String text = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            Path path = folder.resolve(file);
            Files.createDirectories(path.getParent());
            Files.writeString(path, text.replace("@PACKAGE@", javaPackage).replace("@NAME@", name));
        }
    }
}
