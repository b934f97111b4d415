package dev.vatline.wire.session;

/**
 * Who is at the other end of a client's connection.
 *
 * @param name sessions of different principals never meet, whatever they are called
 * @param grant what it may ask of hosts. The kernel carries this with each such call, and never reads it.
 */
public record Principal(String name, byte[] grant) {}
