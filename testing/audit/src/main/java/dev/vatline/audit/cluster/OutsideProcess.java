package dev.vatline.audit.cluster;

import com.sun.net.httpserver.HttpServer;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.ServiceEvidence;
import dev.vatline.audit.vats.Outside;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.platform.Address;
import dev.vatline.platform.Processes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A service's worker or HTTP endpoint, in a process that can be killed. It appends each attempt to a record before it answers. */
public final class OutsideProcess {
    private final ProcessBuilder command;
    private Process process;

    private OutsideProcess(Cluster cluster, Object... arguments) {
        command = new ProcessBuilder(Stream.concat(
                                Stream.of(
                                        Path.of(System.getProperty("java.home"), "bin/java"),
                                        "-Xmx128m",
                                        "-cp",
                                        System.getProperty("java.class.path"),
                                        OutsideProcess.class.getName(),
                                        recordOf(cluster)),
                                Stream.of(arguments))
                        .map(Object::toString)
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        cluster.folder().resolve("outside.log").toFile()));
        process = launch(command);
    }

    public static OutsideProcess worker(Cluster cluster, String service, Path token) {
        return new OutsideProcess(
                cluster,
                service,
                cluster.members().stream().map(Node::address).collect(Collectors.joining(",")),
                cluster.authority(),
                token);
    }

    public static OutsideProcess endpoint(Cluster cluster, int port) {
        return new OutsideProcess(cluster, port);
    }

    public static int freePort() {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** What all such processes have recorded, by lane. */
    public static Map<String, List<ServiceEvidence.Attempt>> attempts(Cluster cluster) {
        return Disk.read(recordOf(cluster))
                .lines()
                .map(line -> line.split(" ", -1))
                .collect(Collectors.groupingBy(
                        words -> words[0],
                        Collectors.mapping(
                                words -> new ServiceEvidence.Attempt(Integer.parseInt(words[1]), words[2], words[3]),
                                Collectors.toList())));
    }

    public Fault death(String name) {
        return new Fault("kill " + name, this::kill, () -> process = launch(command));
    }

    public void kill() {
        Processes.awaitExit(process.destroyForcibly());
    }

    /** Takes the record's file, and either a port or a service with what a client needs. It ends with its parent. */
    public static void main(String[] arguments) throws IOException {
        Path record = Path.of(arguments[0]);
        if (arguments.length == 2) {
            listen(record, Integer.parseInt(arguments[1]));
        } else {
            List<Address> nodes =
                    Stream.of(arguments[2].split(",", -1)).map(Address::parse).toList();
            Client client =
                    Client.connect(ClientOptions.of(nodes, Path.of(arguments[3]), Disk.read(Path.of(arguments[4])))
                            .withPatience(Waiting.PATIENCE));
            client.serve(
                    arguments[1],
                    Outside.class,
                    (lane, number) -> Promise.of(
                            stamp(record, lane, number, client.callId().toString())));
        }
        System.in.transferTo(OutputStream.nullOutputStream());
        System.exit(0);
    }

    private static Path recordOf(Cluster cluster) {
        return cluster.folder().resolve("outside.txt");
    }

    private static void listen(Path record, int port) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0, "/", exchange -> {
                    JsonNode call = JsonMapper.shared()
                            .readTree(exchange.getRequestBody())
                            .required("arguments");
                    String answer = stamp(
                            record,
                            call.get(0).asString(),
                            call.get(1).asInt(),
                            exchange.getRequestHeaders().getFirst("Idempotency-Key"));
                    exchange.sendResponseHeaders(200, 0);
                    JsonMapper.shared().writeValue(exchange.getResponseBody(), answer);
                });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    private static String stamp(Path record, String lane, int number, @Nullable String key) {
        String answer = UUID.randomUUID().toString();
        try {
            Files.writeString(
                    record,
                    "%s %d %s %s\n".formatted(lane, number, key, answer),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        Waiting.sleep(ThreadLocalRandom.current().nextInt(40));
        return answer;
    }

    private static Process launch(ProcessBuilder command) {
        try {
            return command.start();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
