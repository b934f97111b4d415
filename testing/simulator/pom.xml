<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.vatline</groupId>
    <artifactId>vatline</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vatline-simulator</artifactId>
  <description>A deterministic cluster in one thread, its oracle, and the test kit.</description>

  <dependencies>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-node</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-oracle</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- For the script "fuzz". The normal build runs the same targets without the fuzzer. -->
    <!-- Jazzer tries millions of inputs: 5.7 million from a client in 1,054 s. Off, since that is slow and differs
         from run to run. Turn it on after changing a decoder. See journal/design/simulated-world.md. -->
    <profile>
      <id>fuzz</id>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <version>0.30.0</version>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
    <!-- "./vatline test" with its quick option runs only these of the whole-cluster tests. -->
    <profile>
      <id>quick-tests</id>
      <properties>
        <surefire.includes>FormatsTest,FaultTest,WorldTest,TestKitTest,OrderTest,OverloadTest,CrashTest</surefire.includes>
      </properties>
    </profile>
  </profiles>
</project>
