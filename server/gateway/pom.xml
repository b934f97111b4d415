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
  <artifactId>vatline-gateway</artifactId>
  <description>What a node serves on its web port: calls from JavaScript and curl, and pages for operators.</description>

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
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
