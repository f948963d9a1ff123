package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
)

// enrollConcurrency lets the file system share its journal commits among credentials files.
const enrollConcurrency = 16

type enrollFlags struct {
	names                                        []string
	namesFile, role, outputFile, outputDirectory string
	force, asJSON                                bool
}

// enrollment is one device, and one line of the JSON output.
type enrollment struct {
	Name string `json:"name"`
	Role string `json:"role"`
	File string `json:"file"`
}

func newFleetEnrollCommand() *cobra.Command {
	var flags enrollFlags
	command := &cobra.Command{
		Use:   "enroll DIR --name NAME --role tablet|relay --out FILE",
		Short: "Write the credentials file of one device or of many",
		Example: `  dagkv fleet enroll ca --name depot-1 --role relay --out depot-1.pem
  dagkv fleet enroll ca --names-file tablets.txt --role tablet --out-dir credentials`,
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return enrollDevices(command.Context(), arguments[0], &flags)
		},
	}
	set := command.Flags()
	set.StringArrayVar(&flags.names, "name", nil, "`name` of the device; may be repeated with --out-dir")
	set.StringVar(&flags.namesFile, "names-file", "", "`file` with one name per line; - is standard input")
	set.StringVar(&flags.role, "role", "", "`role` of the devices: tablet or relay")
	set.StringVar(&flags.outputFile, "out", "", "credentials `file` to write, for one device")
	set.StringVar(&flags.outputDirectory, "out-dir", "", "`directory` in which to write NAME.pem for each device")
	set.BoolVar(&flags.force, "force", false, "replace existing files")
	set.BoolVar(&flags.asJSON, "json", false, "print one JSON object per device")
	requireFlags(command, "role")
	return command
}

func enrollDevices(ctx context.Context, fleetDirectory string, flags *enrollFlags) error {
	fleet, err := identity.OpenFleet(fleetDirectory)
	if err != nil {
		return err
	}
	enrollments, err := planEnrollments(ctx, fleet, flags)
	if err != nil {
		return err
	}
	if err := warnOfEnrolledNames(fleet, enrollments); err != nil {
		return err
	}
	if err := writeCredentials(ctx, fleet, enrollments); err != nil {
		return err
	}
	output := newPrinter(os.Stdout, flags.asJSON)
	if flags.asJSON || len(enrollments) == 1 {
		for _, device := range enrollments {
			if err := output.printResult(device, "enrolled %s %s in %s", device.Role, device.Name, device.File); err != nil {
				return err
			}
		}
	} else {
		fmt.Fprintf(output, "enrolled %d %ss in %s\n", len(enrollments), flags.role, escapeText(flags.outputDirectory))
	}
	return output.Flush()
}

// planEnrollments checks every name and path before any file is written.
func planEnrollments(ctx context.Context, fleet *identity.Fleet, flags *enrollFlags) ([]enrollment, error) {
	names := flags.names
	if flags.namesFile != "" {
		listed, err := readNamesFile(ctx, flags.namesFile)
		if err != nil {
			return nil, err
		}
		names = append(names, listed...)
	}
	switch {
	case flags.role != string(identity.RoleTablet) && flags.role != string(identity.RoleRelay):
		return nil, fmt.Errorf("--role %q is not tablet or relay", flags.role)
	case len(names) == 0:
		return nil, errors.New("no device name: pass --name, or a --names-file that is not empty")
	case (flags.outputFile == "") == (flags.outputDirectory == ""):
		return nil, errors.New("pass either --out or --out-dir")
	case flags.outputFile != "" && len(names) > 1:
		return nil, fmt.Errorf("--out holds one device; use --out-dir for %d names", len(names))
	}
	enrollments := make([]enrollment, len(names))
	// Names that differ only in case would share a file on macOS and Windows.
	foldedNames := make(map[string]bool, len(names))
	for i, name := range names {
		if err := identity.ValidateName(name); err != nil {
			return nil, err
		}
		if err := fleet.CheckNotRevoked(name); err != nil {
			return nil, err
		}
		if foldedNames[strings.ToLower(name)] {
			return nil, fmt.Errorf("device name %q is listed twice", name)
		}
		foldedNames[strings.ToLower(name)] = true
		path := flags.outputFile
		if path == "" {
			path = filepath.Join(flags.outputDirectory, makeCredentialsFileName(name))
		}
		if err := checkCredentialsPath(path, flags.force); err != nil {
			return nil, err
		}
		enrollments[i] = enrollment{Name: name, Role: flags.role, File: path}
	}
	return enrollments, nil
}

// windowsDevicePattern matches the file names that Windows takes for a device, whatever their extension.
var windowsDevicePattern = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com\d|lpt\d|conin\$|conout\$)\.`)

// makeCredentialsFileName percent-encodes name, so that the result is a valid file name on every system.
func makeCredentialsFileName(name string) string {
	fileName := strings.ReplaceAll(url.PathEscape(name), ":", "%3A") + ".pem"
	if windowsDevicePattern.MatchString(fileName) {
		return fmt.Sprintf("%%%02X%s", fileName[0], fileName[1:])
	}
	return fileName
}

func checkCredentialsPath(path string, force bool) error {
	info, err := os.Lstat(path)
	exists := err == nil
	if exists && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	if err := checkOutputFile(path); err != nil {
		return err
	}
	if exists && info.Size() > 0 && !force {
		return fmt.Errorf("%s exists; pass --force to replace it", path)
	}
	return nil
}

// warnOfEnrolledNames does not refuse them, since a device whose certificate has expired is enrolled again.
func warnOfEnrolledNames(fleet *identity.Fleet, enrollments []enrollment) error {
	for _, device := range enrollments {
		if isEnrolled, err := fleet.IsEnrolled(device.Name); err != nil {
			return err
		} else if isEnrolled {
			printWarning("%q was enrolled before, and those credentials stay valid; another device needs another name", device.Name)
		}
	}
	return nil
}

func writeCredentials(ctx context.Context, fleet *identity.Fleet, enrollments []enrollment) error {
	if err := fileutil.MakeDirectory(fileutil.Disk, filepath.Dir(enrollments[0].File)); err != nil {
		return err
	}
	bar := newProgressBar("enrolling", int64(len(enrollments)), false)
	defer clearProgressBar(bar)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(enrollConcurrency)
	for _, device := range enrollments {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			credentials, err := fleet.Enroll(device.Name, identity.Role(device.Role))
			if err != nil {
				return err
			}
			_ = bar.Add(1) // Progress is not a result.
			return identity.WriteSecret(device.File, credentials)
		})
	}
	return group.Wait()
}
